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

// directory has the rows of all CSV files in path. A file that becomes invalid keeps its previous rows.
type directory struct {
	path         string
	files        map[string]directoryFile // By name. Only reloadFiles uses it.
	urlsByMember atomic.Pointer[map[uint64][]string]
}

type directoryFile struct {
	content []byte
	targets []target
}

func (d *directory) reloadFiles() (failure error) {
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
	urlsByMember := map[uint64][]string{}
	for _, name := range slices.Sorted(maps.Keys(files)) {
		for _, row := range files[name].targets {
			if !slices.Contains(urlsByMember[row.member], row.url) {
				urlsByMember[row.member] = append(urlsByMember[row.member], row.url)
			}
		}
	}
	d.files = files
	d.urlsByMember.Store(&urlsByMember)
	return failure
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
