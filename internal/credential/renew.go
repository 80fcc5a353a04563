package credential

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"puddlewick.example/puddlewick/internal/durable"
	credentialrules "puddlewick.example/puddlewick/protocol/credential"
	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/types"
)

// FindFiles returns each of paths that is a file, and the *.credential and *.token files under each that is a directory.
func FindFiles(paths []string) (files []string, err error) {
	for _, root := range paths {
		info, err := os.Stat(root)
		if err != nil {
			return nil, err
		}
		if !info.IsDir() {
			files = append(files, filepath.Clean(root))
			continue
		}
		err = fs.WalkDir(os.DirFS(root), ".", func(path string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() && slices.Contains([]string{".credential", ".token"}, filepath.Ext(path)) {
				files = append(files, filepath.Join(root, path))
			}
			return err
		})
		if err != nil {
			return nil, fmt.Errorf("search %s: %w", root, err)
		}
	}
	if len(files) == 0 {
		return nil, fmt.Errorf("paths=%q, expected *.credential or *.token files in them", paths)
	}
	slices.Sort(files)
	return slices.Compact(files), nil
}

// nextTokenSuffix names the file of a token that works only after a key rotation.
const nextTokenSuffix = ".next"

// Renew issues a new credential into each file, for the same role and subject, and returns the files
// that it wrote. A token gets a new secret. It changes no file unless each has a credential that is
// signed by the issuer's key or the member's key in core, and that core has not revoked: the files
// may come from the hosts, and a compromised host must not choose what the member key signs.
func (i Issuer) Renew(paths []string, core *types.StateCore) (writtenPaths []string, err error) {
	credentials := make([]types.Credential, len(paths))
	for index, path := range paths {
		verified, err := readVerified(path, i.Member, i.GenesisRoot, i.listMemberKeys(core)...)
		if err != nil {
			return nil, err
		}
		previous := verified[0]
		if previous.Role != types.RoleAPIToken {
			err = i.CheckKey(path, previous.Subject, core)
		} else if credentialrules.IsRevoked(previous, core, i.GenesisRoot) {
			err = fmt.Errorf("%s: serial=%d is revoked, expected a valid token; remove the file", path, previous.Serial)
		} else {
			err = i.checkTokenRenewal(path)
		}
		if err != nil {
			return nil, err
		}
		credentials[index] = previous
	}
	for index, previous := range credentials {
		path := paths[index]
		if previous.Role == types.RoleAPIToken {
			path, err = i.renewToken(path)
		} else {
			err = i.Install(path, previous.Role, previous.Subject)
		}
		if err != nil {
			return nil, fmt.Errorf("renew %s: %w", paths[index], err)
		}
		writtenPaths = append(writtenPaths, path)
	}
	return writtenPaths, nil
}

// listMemberKeys returns the issuer's key and the member's key in core.
func (i Issuer) listMemberKeys(core *types.StateCore) []types.EdKey {
	memberKeys := []types.EdKey{keys.GetPublicKey(i.Key)}
	if i.Member < uint64(len(core.Members)) {
		memberKeys = append(memberKeys, core.Members[i.Member].PublicKey)
	}
	return memberKeys
}

// checkTokenRenewal fails for a file with several lines, and if a renewal would give the token at path another serial than its successor,
// which the issuer cannot sign. Revoking the previous token would then revoke the successor, and revoking the renewed one would not.
func (i Issuer) checkTokenRenewal(path string) error {
	tokens, err := ReadFile(path)
	if len(tokens) > 1 { // renewToken uses the first line, which may not be the verified one.
		return fmt.Errorf("%s has %d credentials, expected one token", path, len(tokens))
	}
	if err != nil || !i.HasSigned(tokens[0]) {
		return err
	}
	successors, err := ReadFile(path + nextTokenSuffix)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil || i.HasSigned(successors[0]) || successors[0].Credential.Serial != tokens[0].Credential.Serial {
		return err
	}
	return fmt.Errorf("%s shares serial=%d with its successor for a key rotation, and a renewal would change it; "+
		"complete the rotation, or delete %s and its copies, renew, and prepare the rotation again",
		path, tokens[0].Credential.Serial, path+nextTokenSuffix)
}

// renewToken keeps a token by another key, which is the one that works until the rotation.
// Its successor has the same serial, so that one revocation covers both.
func (i Issuer) renewToken(path string) (writtenPath string, err error) {
	previous, err := ReadFile(path)
	if err != nil {
		return "", err
	}
	if !i.HasSigned(previous[0]) {
		return path + nextTokenSuffix, i.writeSuccessor(path, previous[0].Credential.Serial)
	}
	token, err := i.signToken(i.generateSerial())
	if err != nil {
		return "", err
	}
	// The replacement inherits the mode of the existing file.
	if err := os.Chmod(path, 0o600); err != nil {
		return "", err
	}
	return path, durable.UpdateFile(path, []byte(token+"\n"), 0o600)
}

// writeSuccessor, run as root, gives the successor the owner of the token, because the directory's owner may have no access to that token.
func (i Issuer) writeSuccessor(tokenPath string, serial uint64) error {
	var status syscall.Stat_t
	if err := syscall.Stat(tokenPath, &status); err != nil {
		return &fs.PathError{Op: "stat", Path: tokenPath, Err: err}
	}
	token, err := i.signToken(serial)
	if err != nil {
		return err
	}
	// Nothing has validated that path, so it must not be followed if it is a symbolic link.
	path := tokenPath + nextTokenSuffix
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := durable.WriteFile(path, []byte(token+"\n"), 0o600); err != nil || os.Geteuid() != 0 {
		return err
	}
	return os.Lchown(path, int(status.Uid), int(status.Gid))
}
