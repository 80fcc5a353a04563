package main

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"puddlewick.example/puddlewick/internal/credential"
	"puddlewick.example/puddlewick/internal/nodeconfig"
)

func newSetupAPICommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "setup-api NODE_DIR",
		Short: "Open a node's API to other machines, with TLS and a token",
		Long: `Write a TLS certificate and key into NODE_DIR, switch TLS and tokens on in its node.yaml, and
write an API token. An existing certificate is kept, and a new one lasts ten years unless
--valid-for is set. Restart the node afterwards.
One token works on all of the member's nodes, so further ones need neither --token-output nor --member-key.`,
		Args: cobra.ExactArgs(1),
	}
	flags := issuerFlags{&registryFlags{connectionFlags: &connectionFlags{}}, addMemberKeyFlags(command), addLifetimeFlag(command, defaultCredentialLifetime)}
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
		expiryTime, err := flags.lifetime.getExpiryTime()
		if err := errors.Join(err, nodeconfig.CheckHost(*host)); err != nil {
			return err
		}
		if !flags.lifetime.isSet() {
			expiryTime = time.Now().Add(defaultCertificateLifetime)
		}
		if *tokenPath != "" {
			flags.registry.networkPath = config.NetworkDirectory
			if err := flags.writeToken(command, *tokenPath); err != nil {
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
		fmt.Fprintf(command.OutOrStdout(),
			"Restart the node. The bank's software then connects with:\n  --node https://%s --own-nodes 1 --ca-file %s --token-file %s\n",
			net.JoinHostPort(*host, strconv.Itoa(config.HTTPPort)), quoteForShell(certificatePath), quoteForShell(cmp.Or(*tokenPath, "FILE")))
		return nil
	}
	return command
}

func (f issuerFlags) writeToken(command *cobra.Command, path string) error {
	issuer, err := f.openIssuer(command)
	if err != nil {
		return err
	}
	if err := issuer.WriteToken(path); err != nil {
		return err
	}
	return printCredentials(command.OutOrStdout(), false, path)
}
