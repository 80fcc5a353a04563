package archive

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
)

func TestRemoteFileIsReadAcrossPages(t *testing.T) {
	content := make([]byte, 3*pageBytes+100)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content) // It never fails.
	for _, supportsRanges := range []bool{true, false} {
		requestCount := 0
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			requestCount++
			if !supportsRanges {
				request.Header.Del("Range")
			}
			http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(content))
		}))
		storage, err := newHTTPStorage(server.URL, Options{})
		if err != nil {
			t.Fatal(err)
		}
		size := int64(len(content))
		err = storage.visitContent(t.Context(), FileEntry{Range: seedRange, Size: uint64(size)}, func(file storedFile) error {
			for _, section := range [][2]int64{{size - 16, 16}, {0, size}, {pageBytes - 1, 2}, {pageBytes, pageBytes}, {5, 0}} {
				actual, err := readSection(file, section[0], section[1])
				if err != nil || !bytes.Equal(actual, content[section[0]:][:section[1]]) {
					t.Errorf("supports_ranges=%t: section=%v has other bytes, or error=%v", supportsRanges, section, err)
				}
			}
			_, err := readSection(file, size-1, 2)
			return err
		})
		server.Close()
		if expected := map[bool]int{true: 4, false: 1}[supportsRanges]; !errors.Is(err, ErrDamaged) || requestCount != expected {
			t.Errorf("supports_ranges=%t: error=%v after %d requests, expected ErrDamaged past the end after %d", supportsRanges, err, requestCount, expected)
		}
	}
}

func TestRemoteFileHasItsOwnSize(t *testing.T) {
	content := make([]byte, pageBytes+100)
	for _, supportsRanges := range []bool{true, false} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if !supportsRanges {
				request.Header.Del("Range")
			}
			http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(content))
		}))
		storage, err := newHTTPStorage(server.URL, Options{})
		if err != nil {
			t.Fatal(err)
		}
		for _, listedSize := range []uint64{0, 500, pageBytes + 100, 5 * pageBytes} {
			size, err := remoteFile{t.Context(), storage, FileEntry{Range: seedRange, Size: listedSize}}.getSize()
			if err != nil || size != int64(len(content)) {
				t.Errorf("supports_ranges=%t listed_size=%d: size=%d error=%v, expected %d", supportsRanges, listedSize, size, err, len(content))
			}
		}
		server.Close()
	}
}

type hangingTransport struct{}

func (hangingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	<-request.Context().Done()
	return nil, context.Cause(request.Context())
}

func TestHangingServerCostsOneTimeout(t *testing.T) {
	path := t.TempDir()
	if err := os.WriteFile(filepath.Join(path, ManifestName), (&Manifest{}).Encode(), 0o644); err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		archive, err := Open([]string{"http://archive.invalid", path}, Options{GenesisRoot: types.Root{}})
		if err != nil {
			t.Fatal(err)
		}
		archive.sources[0].storage.(*httpStorage).client.Transport = hangingTransport{}
		startTime := time.Now()
		for range 3 {
			if _, err := archive.GetHeaders(t.Context(), FirstPosition, 1); !errors.Is(err, errNoProgress) {
				t.Errorf("error=%v, expected that of the hanging server", err)
			}
		}
		for range 100 { // It outlasts several suspensions.
			if _, err := querySources(t.Context(), archive, func(*source, *Manifest) (bool, error) { return true, nil }); err != nil {
				t.Fatal(err)
			}
			time.Sleep(time.Second)
		}
		if waitTime := time.Since(startTime) - 100*time.Second; waitTime != progressTimeout {
			t.Errorf("wait_time=%s, expected %s", waitTime, progressTimeout)
		}
	})
}

// silentFileTransport never answers for a block file, and serves each other name.
type silentFileTransport struct{}

func (silentFileTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if strings.HasSuffix(request.URL.Path, ".blocks") {
		return hangingTransport{}.RoundTrip(request)
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader([]byte{1}))}, nil
}

func TestTimeoutSuspendsTheServerOnlyIfItsManifestIsSilentToo(t *testing.T) {
	for transport, isServerSilent := range map[http.RoundTripper]bool{silentFileTransport{}: false, hangingTransport{}: true} {
		synctest.Test(t, func(t *testing.T) {
			storage, err := newHTTPStorage("http://archive.invalid", Options{Transport: transport})
			if err != nil {
				t.Fatal(err)
			}
			_, firstError := storage.readStart(t.Context(), seedRange.GetFileName(), 1)
			startTime := time.Now()
			_, secondError := storage.readStart(t.Context(), seedRange.GetFileName(), 1)
			_, otherError := storage.readStart(t.Context(), seedRange.GetIndexCopyName(), 1)
			if firstError == nil || secondError == nil || (otherError != nil) != isServerSilent || time.Since(startTime) > 0 {
				t.Errorf("is_server_silent=%t: errors=%v, %v and %v after %s, expected no second wait, and the other file unless the server is silent",
					isServerSilent, firstError, secondError, otherError, time.Since(startTime))
			}
		})
	}
}
