package main

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"puddlewick.example/puddlewick/internal/credential"
	"puddlewick.example/puddlewick/internal/governance"
	"puddlewick.example/puddlewick/protocol/types"
)

func newRevokeCredentialCommand(name string) *cobra.Command {
	command := &cobra.Command{
		Use:   name + " FILE|SERIAL",
		Short: "Revoke one of a member's credentials or API tokens",
		Long: `Revoke the credential or token in FILE, or the one with SERIAL. The chain accepts any serial, so
this command first checks that the member issued it: by the file's signature, or the serial's checksum.
Revoking a node's or signer's credential revokes its key: every renewal has the same serial.
Each valid credential from version 0.2.0 or earlier, in FILE or FILE.superseded, takes a further operation.
Revoking a token also revokes its successor by the member's next key, which has the same serial.`,
		Args: cobra.ExactArgs(1),
	}
	shouldSkipChecksum := command.Flags().Bool("skip-checksum", false, "accept a serial without a checksum, such as one that version 0.1.0 or a devnet issued")
	shouldRevokeKey := command.Flags().Bool("revoke-key", false, "accept the serial of a node or signer key, which must then be replaced")
	shouldRevokeSuccessor := command.Flags().Bool("revoke-successor", false, "accept a token's serial although the member's key is not that of the genesis")
	selectSerials := func(input draftInput) ([]uint64, error) {
		serial, err := strconv.ParseUint(input.arguments[0], 10, 64)
		if err != nil {
			return listFileSerials(input)
		}
		isKeySerial := credential.IsKeySerial(serial, input.member, input.network.GenesisRoot)
		if isKeySerial && !*shouldRevokeKey {
			return nil, fmt.Errorf("serial=%d belongs to every credential of one node or signer key, the renewed ones too, so revoking it disconnects that process; add --revoke-key if the key is compromised or retired", serial)
		}
		if !isKeySerial && !*shouldSkipChecksum && !credential.HasValidChecksum(serial, input.member, input.network.GenesisRoot) {
			return nil, fmt.Errorf("serial=%d fails the checksum of member %d's serials, so it may be mistyped or another member's; give the credential's file, or add --skip-checksum", serial, input.member)
		}
		if !isKeySerial && !*shouldRevokeSuccessor {
			err = checkNoSuccessor(input, serial)
		}
		return []uint64{serial}, err
	}
	isSingleOperation := func() bool { return command.Flags().Changed("output") || command.Flags().Changed("nonce") }
	hasMoreSerials, requestedWait := false, ""
	// The serials are selected once, because the file can get another key's credential while the command waits.
	var selectedSerials []uint64
	listRemainingSerials := func(input draftInput) (_ []uint64, err error) {
		if selectedSerials == nil {
			selectedSerials, err = selectSerials(input)
			return selectedSerials, err
		}
		selectedSerials = slices.DeleteFunc(selectedSerials, func(serial uint64) bool {
			return credential.IsRevoked(types.Credential{Member: input.member, Serial: serial}, &input.finalized.Core)
		})
		if len(selectedSerials) == 0 {
			return nil, credential.ErrAlreadyRevoked
		}
		return selectedSerials, nil
	}
	newDraftCommand(command, revocationAuthority, func(input draftInput) (types.Payload, error) {
		serials, err := listRemainingSerials(input)
		if err == nil {
			serials, err = omitUnfinalizedRevocations(input, serials)
		}
		if err != nil {
			return nil, err
		}
		hasMoreSerials = len(serials) > 1
		if hasMoreSerials && isSingleOperation() {
			return nil, fmt.Errorf("the key in %s has serials=%v, and each needs an operation; use --submit without --output and --nonce, or revoke each by its serial, with --revoke-key and consecutive values of --nonce", input.arguments[0], serials)
		}
		wait := requestedWait
		if hasMoreSerials {
			wait = "included" // In a stall, a wait for finality would leave the other serials valid.
		}
		return types.RevokeCredential{Serial: serials[0]}, command.Flags().Set("wait", wait)
	})
	revokeNextSerial := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		requestedWait = command.Flag("wait").Value.String()
		for isUnconfirmed := false; ; isUnconfirmed = requestedWait == "finalized" {
			err := revokeNextSerial(command, arguments)
			if isUnconfirmed && errors.Is(err, credential.ErrAlreadyRevoked) {
				return nil // The finalized state has every serial.
			}
			if errors.Is(err, governance.ErrNonceGap) && !isSingleOperation() {
				printWarning(command, "%v, so the revocation is drafted again.", governance.ErrNonceGap)
				continue
			}
			// An earlier run may have revoked another of the serials in a block that is since orphaned.
			isUnconfirmed = isUnconfirmed || len(selectedSerials) > 1 && requestedWait == "finalized" && !isSingleOperation()
			if err != nil || !hasMoreSerials && !isUnconfirmed {
				return err
			}
		}
	}
	return command
}

// listFileSerials returns the serials to revoke for the file in input.arguments.
// The state has no history of member keys, so the only known retired key is that of the genesis.
func listFileSerials(input draftInput) ([]uint64, error) {
	_, origin, err := input.network.BuildGenesis()
	if err != nil {
		return nil, err
	}
	var retiredKeys []types.EdKey
	if members := origin.State.Core.Members; input.member < uint64(min(len(members), len(input.finalized.Core.Members))) {
		genesisKey := members[input.member].PublicKey
		// A reorg can undo a rotation that is not finalized.
		if genesisKey != input.head.Core.Members[input.member].PublicKey && genesisKey != input.finalized.Core.Members[input.member].PublicKey {
			retiredKeys = append(retiredKeys, genesisKey)
		}
	}
	core := types.StateCore{Members: input.head.Core.Members, Revocations: input.finalized.Core.Revocations}
	return credential.ListSerialsToRevoke(input.arguments[0], input.member, input.network.GenesisRoot, &core, time.Now(), retiredKeys...)
}

// omitUnfinalizedRevocations removes the serials that only the head has revoked. It fails if none remains.
func omitUnfinalizedRevocations(input draftInput, serials []uint64) ([]uint64, error) {
	remaining := slices.DeleteFunc(slices.Clone(serials), func(serial uint64) bool {
		target := types.Credential{Member: input.member, Serial: serial}
		return credential.IsRevoked(target, &input.head.Core) && !credential.IsRevoked(target, &input.finalized.Core)
	})
	if len(remaining) == 0 {
		return nil, fmt.Errorf("the revocation of serial=%d is not finalized, so a reorg can undo it; repeat this command once finalized_slot=%d has reached %d", serials[0], input.finalized.Core.Position.Unreviewed(), input.head.Core.Position.Unreviewed())
	}
	return remaining, nil
}

// checkNoSuccessor fails if the member's key may have been rotated, so that an old token's serial can be that of a token in use.
func checkNoSuccessor(input draftInput, serial uint64) error {
	_, origin, err := input.network.BuildGenesis()
	if err != nil {
		return err
	}
	if _, hasGenesisKey := governance.FindMember(&origin.State.Core, input.head.Core.Members[input.member].PublicKey); hasGenesisKey {
		return nil
	}
	return fmt.Errorf("the key of member %d is not in the genesis. If serial=%d is of a token from before a key rotation, that token is invalid already, and its successor has the same serial; to revoke the token that works now, give its file or add --revoke-successor", input.member, serial)
}
