package peer

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"puddlewick.example/puddlewick/internal/genesis"
	"puddlewick.example/puddlewick/internal/paymentfile"
	"puddlewick.example/puddlewick/protocol/types"
)

// maxDirectoryFileBytes allows about 1,500 rows.
const maxDirectoryFileBytes = 64 << 10

var errInvalidFile = errors.New("invalid gateway list")

// target is a row of a directory file: the claim that a member has a gateway at url.
type target struct {
	member uint64
	url    string
}

// directory has the rows of the CSV files in path. A file that becomes invalid keeps its previous rows.
type directory struct {
	path  string
	files map[string]directoryFile // By name. Only reloadFiles uses it.
	// listsByMember has a member's URLs from each file that may name them.
	listsByMember atomic.Pointer[map[uint64][][]string]
}

type directoryFile struct {
	content []byte
	targets []target
}

func (d *directory) reloadFiles(members []types.Member) (failure error) {
	entries, err := os.ReadDir(d.path)
	if err != nil {
		return fmt.Errorf("read --peer-directory: %w", err)
	}
	files := map[string]directoryFile{}
	for _, entry := range entries {
		name := entry.Name()
		if !strings.EqualFold(filepath.Ext(name), ".csv") || strings.HasPrefix(name, ".") {
			continue
		}
		path := filepath.Join(d.path, name)
		files[name], err = readDirectoryFile(path, d.files[name])
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			failure = errors.Join(failure, fmt.Errorf("%w %s: %w", errInvalidFile, path, err))
		}
	}
	lists, err := selectLists(files, members)
	d.files = files
	d.listsByMember.Store(&lists)
	return errors.Join(failure, err)
}

// selectLists takes a file that has a member's name for that member's own list. It lists no other member, and no other file lists that one.
// The error names the first row of each file that is ignored for this reason.
func selectLists(files map[string]directoryFile, members []types.Member) (lists map[uint64][][]string, failure error) {
	getOwnerName := func(fileName string) string {
		return strings.ToLower(strings.TrimSuffix(fileName, filepath.Ext(fileName)))
	}
	memberNames, isMemberName, hasOwnList := map[uint64]string{}, map[string]bool{}, map[string]bool{}
	for index, member := range members {
		name := strings.ToLower(genesis.DecodeName(member.Name))
		memberNames[uint64(index)], isMemberName[name] = name, true
	}
	for fileName := range files {
		hasOwnList[getOwnerName(fileName)] = true
	}
	lists = map[uint64][][]string{}
	for _, fileName := range slices.Sorted(maps.Keys(files)) {
		ownerName, urlsByMember := getOwnerName(fileName), map[uint64][]string{}
		var ignoredError error
		for _, row := range files[fileName].targets {
			switch name := memberNames[row.member]; {
			case name == ownerName || !isMemberName[ownerName] && !hasOwnList[name]:
				urlsByMember[row.member] = append(urlsByMember[row.member], row.url)
			case ignoredError == nil:
				ignoredError = fmt.Errorf("%w %s: its rows for member=%d are ignored, expected them in %q", errInvalidFile, fileName, row.member, name+".csv")
			}
		}
		for member, urls := range urlsByMember {
			lists[member] = append(lists[member], urls)
		}
		failure = errors.Join(failure, ignoredError)
	}
	return lists, failure
}

// readDirectoryFile returns previous with an error, and if the content has not changed.
func readDirectoryFile(path string, previous directoryFile) (directoryFile, error) {
	info, err := os.Stat(path)
	if err != nil {
		return previous, err
	}
	if !info.Mode().IsRegular() || info.Size() > maxDirectoryFileBytes {
		return previous, fmt.Errorf("size=%d and mode=%s, expected a regular file of at most %d bytes", info.Size(), info.Mode(), maxDirectoryFileBytes)
	}
	content, err := os.ReadFile(path)
	if err != nil || previous.content != nil && bytes.Equal(content, previous.content) {
		return previous, err
	}
	targets, err := parseTargets(content)
	if err != nil {
		return previous, err
	}
	return directoryFile{content, targets}, nil
}

func parseTargets(content []byte) (targets []target, err error) {
	isURL := func(text string) bool { return strings.Contains(text, "://") }
	err = paymentfile.ReadColumns(bytes.NewReader(content), []string{"url", "member"}, isURL, func(cells []string) error {
		member, err := strconv.ParseUint(cells[1], 10, 64)
		if err != nil || member >= types.MaxMembers {
			return fmt.Errorf("member=%.40q, expected an index below %d", cells[1], types.MaxMembers)
		}
		address, err := parseAddress(cells[0])
		targets = append(targets, target{member, "https://" + address})
		return err
	})
	return targets, err
}

// parseAddress returns the HOST:PORT of a gateway's URL.
func parseAddress(text string) (string, error) {
	parsed, err := url.Parse(strings.ToLower(text))
	if err == nil && parsed.Hostname() != "" && strings.TrimSuffix(strings.ToLower(text), "/") == "https://"+parsed.Host {
		if port, err := strconv.ParseUint(parsed.Port(), 10, 16); err == nil && port > 0 {
			return parsed.Host, nil
		}
	}
	return "", fmt.Errorf("url=%.100q, expected https://HOST:PORT", text)
}
