package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"puddlewick.example/puddlewick/internal/credential"
	"puddlewick.example/puddlewick/internal/genesis"
	"puddlewick.example/puddlewick/internal/nodeconfig"
	"puddlewick.example/puddlewick/protocol/types"
)

func newCredentialCommand() *cobra.Command {
	issue := newCommandGroup("issue", "Sign a credential with the member's key, offline",
		newProcessCredentialCommand(types.RoleNode), newProcessCredentialCommand(types.RoleSigner), newTokenCommand())
	return newCommandGroup("credential", "Issue and revoke what admits nodes, signers and API users",
		issue, newRevokeCredentialCommand("revoke"), newCredentialShowCommand(), newSetupAPICommand())
}

// newIssueCommand completes a command that writes one credential to --output.
func newIssueCommand(command *cobra.Command, issue func(c *connection, issuer credential.Issuer, path string) error) *cobra.Command {
	flags, signer, lifetime := addNetworkFlags(command), addMemberKeyFlags(command), addLifetimeFlag(command, defaultCredentialLifetime)
	outputPath, isJSON := command.Flags().String("output", "", "the `file` to write"), addJSONFlag(command)
	requireFlags(command, "output")
	command.RunE = func(command *cobra.Command, _ []string) error {
		c, err := flags.openConnection()
		if err != nil {
			return err
		}
		issuer, err := signer.newIssuer(c, *lifetime)
		if err != nil {
			return err
		}
		if err := issue(c, issuer, *outputPath); err != nil {
			return err
		}
		return printCredentials(command.OutOrStdout(), *isJSON, *outputPath)
	}
	return command
}

func newProcessCredentialCommand(role uint8) *cobra.Command {
	name := credential.GetRoleName(role)
	command := &cobra.Command{Use: name, Short: "Add a " + name + " credential to a file, replacing this key's earlier one", Args: cobra.NoArgs}
	var subject types.EdKey
	addPublicKeyFlag(command, &subject, "the "+name+"'s key, from \"keys show\"")
	return newIssueCommand(command, func(c *connection, issuer credential.Issuer, path string) error {
		if !c.network.Config.IsDevelopment {
			if err := genesis.RefuseDevelopmentKeys(subject); err != nil {
				return err
			}
		}
		return issuer.Install(path, role, subject)
	})
}

func newTokenCommand() *cobra.Command {
	command := &cobra.Command{Use: "token", Short: "Write a secret API token, which every node with TLS accepts", Args: cobra.NoArgs}
	return newIssueCommand(command, func(_ *connection, issuer credential.Issuer, path string) error { return issuer.WriteToken(path) })
}

func newCredentialShowCommand() *cobra.Command {
	command := &cobra.Command{Use: "show FILE", Short: "Print the member, serial and expiry of a credential or token, without its secret", Args: cobra.ExactArgs(1)}
	isJSON := addJSONFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return printCredentials(command.OutOrStdout(), *isJSON, arguments[0])
	}
	return command
}

func printCredentials(output io.Writer, isJSON bool, path string) error {
	type summary struct {
		Role       string     `json:"role"`
		Member     uint64     `json:"member"`
		Subject    types.Root `json:"subject"`
		Serial     uint64     `json:"serial,string"`
		ExpiryTime uint64     `json:"expiry_time"`
	}
	credentials, err := credential.ReadFile(path)
	if err != nil {
		return err
	}
	var summaries []summary
	for _, signed := range credentials {
		fields := signed.Credential
		summaries = append(summaries, summary{credential.GetRoleName(fields.Role), fields.Member, fields.Subject, fields.Serial, fields.ExpiryTime})
	}
	if isJSON {
		return printJSON(output, summaries)
	}
	for _, item := range summaries {
		fmt.Fprintf(output, "%s: %s credential of member %d, serial %d, valid until %s\n", path, item.Role, item.Member, item.Serial, time.Unix(int64(item.ExpiryTime), 0).UTC().Format(time.RFC3339))
	}
	return nil
}

func newSetupAPICommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "setup-api NODE_DIR",
		Short: "Open a node's API to other machines, with TLS and a token",
		Long: `Write a TLS certificate and key into NODE_DIR, switch TLS and tokens on in its node.yaml, and
write an API token. An existing certificate is kept. Restart the node afterwards.
One token works on every node, so further nodes need neither --token-output nor --member-key.`,
		Args: cobra.ExactArgs(1),
	}
	signer, lifetime := addMemberKeyFlags(command), addLifetimeFlag(command, defaultCredentialLifetime)
	host := command.Flags().String("host", "", "the `name` or address by which the bank's software reaches the node (default: its advertised address)")
	tokenPath := command.Flags().String("token-output", "", "the token `file` to create")
	command.MarkFlagsRequiredTogether("member-key", "token-output")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		nodePath := arguments[0]
		config, err := nodeconfig.ReadNode(nodePath)
		if err != nil {
			return err
		}
		*host = cmp.Or(*host, config.GetHost())
		expiryTime, err := getExpiryTime(*lifetime)
		if err := errors.Join(err, nodeconfig.CheckHost(*host)); err != nil {
			return err
		}
		if *tokenPath != "" {
			if err := writeToken(command.OutOrStdout(), config.NetworkDirectory, signer, *lifetime, *tokenPath); err != nil {
				return err
			}
		}
		certificatePath := filepath.Join(nodePath, nodeconfig.CertificateFileName)
		err = credential.EnsureCertificate(certificatePath, filepath.Join(nodePath, nodeconfig.CertificateKeyFileName), *host, expiryTime)
		if err == nil {
			err = nodeconfig.EnableTLS(nodePath, nodeconfig.ChooseListenAddress(*host))
		}
		if err != nil {
			if *tokenPath != "" { // The same command can then be run again.
				err = errors.Join(err, os.Remove(*tokenPath))
			}
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Restart the node. The bank's software then connects with:\n  --node https://%s --ca-file %s --token-file %s\n",
			net.JoinHostPort(*host, strconv.Itoa(config.HTTPPort)), quoteForShell(certificatePath), quoteForShell(cmp.Or(*tokenPath, "FILE")))
		return nil
	}
	return command
}

func writeToken(output io.Writer, networkPath string, signer *memberKeyFlags, lifetime time.Duration, path string) error {
	c, err := (&connectionFlags{networkPath: networkPath}).openConnection()
	if err != nil {
		return err
	}
	issuer, err := signer.newIssuer(c, lifetime)
	if err != nil {
		return err
	}
	if err := issuer.WriteToken(path); err != nil {
		return err
	}
	return printCredentials(output, false, path)
}
