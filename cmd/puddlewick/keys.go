package main

import (
	"crypto"
	"fmt"

	"github.com/spf13/cobra"

	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
	"puddlewick.example/puddlewick/internal/member"
	"puddlewick.example/puddlewick/protocol/ed25519"
	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/keys/keyloader"
	"puddlewick.example/puddlewick/protocol/types"
)

func newKeysCommand() *cobra.Command {
	return newCommandGroup("keys", "Generate and inspect member, account, node and signer keys",
		newKeyFilesCommand("generate FILE...", "Write a new secret key to each file, and print the public keys",
			func(path string) (crypto.Signer, error) { return member.GenerateKeyFile(path) }),
		newKeyFilesCommand("encrypt FILE...", "Encrypt account or member key files with the password in the file $"+keyloader.PasswordFileVariable,
			keyloader.EncryptFile),
		newKeyFilesCommand("show FILE...", "Print the public key of each secret key file", keyloader.Open),
	)
}

func newKeyFilesCommand(use, summary string, getKey func(path string) (crypto.Signer, error)) *cobra.Command {
	command := &cobra.Command{Use: use, Short: summary, Args: cobra.MinimumNArgs(1)}
	isJSON := addJSONFlag(command)
	command.RunE = func(command *cobra.Command, paths []string) error {
		publicKeys := map[string]types.EdKey{}
		for _, path := range paths {
			key, err := getKey(path)
			if err != nil {
				return err
			}
			if fileKey, isInFile := key.(ed25519.PrivateKey); isInFile && devnetdir.IsProcessKey(fileKey) {
				fmt.Fprintf(command.ErrOrStderr(), "Warning: %s is a devnet's key. Never use it on a real network.\n", path)
			}
			publicKeys[path] = keys.GetPublicKey(key)
			if !*isJSON {
				fmt.Fprintln(command.OutOrStdout(), publicKeys[path])
			}
		}
		if *isJSON {
			return printJSON(command.OutOrStdout(), publicKeys)
		}
		return nil
	}
	return command
}
