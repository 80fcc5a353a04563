package archive

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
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
		storage, err := newHTTPStorage(server.URL, nil)
		if err != nil {
			t.Fatal(err)
		}
		size := int64(len(content))
		err = storage.visitContent(t.Context(), FileEntry{Range: seedRange, Size: uint64(size)}, func(file io.ReaderAt) error {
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
