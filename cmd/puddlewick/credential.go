package main

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"puddlewick.example/puddlewick/internal/credential"
	"puddlewick.example/puddlewick/internal/genesis"
	"puddlewick.example/puddlewick/internal/governance"
	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/types"
)

func newCredentialCommand() *cobra.Command {
	issue := newCommandGroup("issue", "Sign a credential with the member's key, offline",
		newProcessCredentialCommand(types.RoleNode), newProcessCredentialCommand(types.RoleSigner), newProcessCredentialCommand(types.RoleGateway), newTokenCommand())
	return newCommandGroup("credential", "Issue, renew and revoke what admits nodes, signers, gateways and API users",
		issue, newRenewCommand(), newRevokeCredentialCommand("revoke"), newCredentialShowCommand(), newSetupAPICommand())
}

// issuerFlags select the member that issues credentials, and their lifetime.
type issuerFlags struct {
	registry *registryFlags
	signer   *memberKeyFlags
	lifetime lifetimeFlag
}

func addIssuerFlags(command *cobra.Command) issuerFlags {
	return issuerFlags{addRegistryFlags(command), addMemberKeyFlags(command), addCredentialLifetimeFlag(command)}
}

// openedIssuer is an issuer with the network and the state in which its key was looked up.
type openedIssuer struct {
	credential.Issuer
	config types.Config
	core   *types.StateCore
}

// openIssuer warns unless the key is known to be the member's current one.
func (f issuerFlags) openIssuer(command *cobra.Command) (openedIssuer, error) {
	expiryTime, err := f.lifetime.getExpiryTime()
	if err != nil {
		return openedIssuer{}, err
	}
	c, core, err := f.registry.openRegistryCore(command.Context())
	if err != nil {
		return openedIssuer{}, err
	}
	if f.registry.usesNodes() { // In a stall, a revocation is in force long before it is finalized.
		head, err := c.fetchHeadCore(command.Context(), core)
		if err != nil {
			return openedIssuer{}, err
		}
		core.Revocations = head.Revocations
	}
	member, key, err := f.signer.readMemberKey(c, core)
	if err != nil {
		return openedIssuer{}, err
	}
	owner, isRegistered := governance.FindMember(core, keys.GetPublicKey(key))
	switch {
	case isRegistered && owner != member:
		return openedIssuer{}, fmt.Errorf("member=%d, expected %d, which has this key", member, owner)
	case !isRegistered:
		printWarning(command, "member %d did not have this key at slot %d. What it signs works only while it is the member's key.", member, core.Position.GetSlot())
	case f.registry.usesGenesis() && c.devnet == nil && c.network.Config.SlotAt(time.Now().UnixMilli()) > 0:
		printWarning(command, "this is member %d's key in the genesis. If it was rotated since, what it signs does not work; --node checks that.", member)
	}
	issuer := credential.Issuer{Member: member, Key: key, GenesisRoot: c.network.GenesisRoot,
		ExpiryTime: uint64(expiryTime.Unix()), ExpiryJitterSeconds: f.lifetime.getJitterSeconds()}
	return openedIssuer{issuer, c.network.Config, core}, nil
}

// newIssueCommand completes a command that writes one credential to --output.
func newIssueCommand(command *cobra.Command, writeCredential func(issuer openedIssuer, path string) error) *cobra.Command {
	command.Long = command.Short + ".\n" + registrySourceHelp
	flags, isJSON := addIssuerFlags(command), addJSONFlag(command)
	outputPath := command.Flags().String("output", "", "the `file` to write")
	requireFlags(command, "output")
	command.RunE = func(command *cobra.Command, _ []string) error {
		issuer, err := flags.openIssuer(command)
		if err != nil {
			return err
		}
		if err := writeCredential(issuer, *outputPath); err != nil {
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
	isNeverRevoked := command.Flags().Bool("never-revoked", false, "confirm that no credential for this key was revoked, where the chain cannot show it")
	return newIssueCommand(command, func(issuer openedIssuer, path string) error {
		if err := genesis.CheckPublicKeys(issuer.config, subject); err != nil {
			return err
		}
		if err := issuer.CheckKey(path, subject, issuer.core); err != nil {
			return err
		}
		if !*isNeverRevoked && issuer.MayBeRevoked(path, subject, issuer.core) {
			return fmt.Errorf("member %d has revoked a token or a credential of version 0.2.0 or earlier, which may have been for public_key=%s; "+
				"give that key's existing credential file as --output, or add --never-revoked if the key is new", issuer.Member, subject)
		}
		return issuer.Install(path, role, subject)
	})
}

func newTokenCommand() *cobra.Command {
	command := &cobra.Command{Use: "token", Short: "Write a secret API token, which the member's nodes with TLS accept", Args: cobra.NoArgs}
	return newIssueCommand(command, openedIssuer.WriteToken)
}

func newRenewCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "renew PATH...",
		Short: "Renew all of a member's credentials and tokens",
		Long: `Renew each file among PATH, and each *.credential and *.token file under a directory. It needs no
node, signer or gateway key. A token gets a new secret. The previous credentials and tokens stay valid until
they expire, so the new files can be copied to their hosts one at a time.
With the member's next key, --member INDEX and --prepare-rotation, it prepares a key rotation.
` + registrySourceHelp,
		Example: "  puddlewick credential renew alder --network-dir network --member-key alder/member.key",
		Args:    cobra.MinimumNArgs(1),
	}
	flags, isJSON := addIssuerFlags(command), addJSONFlag(command)
	isPreparingRotation := command.Flags().Bool("prepare-rotation", false,
		"confirm that --member-key is the next key, and that the member's key in the genesis or the bundle is still the current one")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		paths, err := credential.FindFiles(arguments)
		if err != nil {
			return err
		}
		issuer, err := flags.openIssuer(command)
		if err != nil {
			return err
		}
		// The key in the genesis or a bundle may be retired, so by default only the issuer's own signatures are trusted.
		_, isRegistered := governance.FindMember(issuer.core, keys.GetPublicKey(issuer.Key))
		ignoresRegistryKey := !flags.registry.usesNodes() && !isRegistered && !*isPreparingRotation
		if ignoresRegistryKey {
			issuer.core = &types.StateCore{Revocations: issuer.core.Revocations}
		}
		writtenPaths, err := issuer.Renew(paths, issuer.core)
		if err != nil && ignoresRegistryKey {
			return fmt.Errorf("%w; remove a file that only a retired key signed, "+
				"or add --prepare-rotation if --member-key is the next key and the key in the genesis or the bundle is still current", err)
		}
		if err != nil {
			return err
		}
		return printCredentials(command.OutOrStdout(), *isJSON, writtenPaths...)
	}
	return command
}

func newCredentialShowCommand() *cobra.Command {
	command := &cobra.Command{Use: "show PATH...",
		Short: "Print the member, serial and expiry of credentials and tokens, without their secrets", Args: cobra.MinimumNArgs(1)}
	isJSON := addJSONFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		paths, err := credential.FindFiles(arguments)
		if err != nil {
			return err
		}
		return printCredentials(command.OutOrStdout(), *isJSON, paths...)
	}
	return command
}

func printCredentials(output io.Writer, isJSON bool, paths ...string) error {
	type summary struct {
		Path       string     `json:"path"`
		Role       string     `json:"role"`
		Member     uint64     `json:"member"`
		Subject    types.Root `json:"subject"`
		Serial     uint64     `json:"serial,string"`
		ExpiryTime uint64     `json:"expiry_time"`
	}
	var summaries []summary
	for _, path := range paths {
		credentials, err := credential.ReadFile(path)
		if err != nil {
			return err
		}
		for _, signed := range credentials {
			fields := signed.Credential
			role := credential.GetRoleName(fields.Role)
			summaries = append(summaries, summary{path, role, fields.Member, fields.Subject, fields.Serial, fields.ExpiryTime})
			if !isJSON {
				fmt.Fprintf(output, "%s: %s credential of member %d, serial %d, valid until %s\n",
					path, role, fields.Member, fields.Serial, credential.GetExpiryTime(fields).Format(time.RFC3339))
			}
		}
	}
	if isJSON {
		return printJSON(output, summaries)
	}
	return nil
}
