package archive

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"
)

const (
	// A request reads one page, which has many small blocks. The cache takes 32 MiB.
	pageBytes      = 512 << 10
	maxCachedPages = 64
	// maxCachedDownloads whole files are kept in unlinked temporary files, for a server that ignores Range.
	maxCachedDownloads = 4
	// maxDownloadBytes keeps a server from filling the disk. An epoch at 10,000 transfers a second takes 260 MB.
	maxDownloadBytes = 4 << 30
	// progressTimeout bounds the wait for each pageBytes of a response.
	progressTimeout = 30 * time.Second
)

// httpStorage reads from a static server. It sends no credential.
type httpStorage struct {
	baseURL   string
	client    *http.Client
	pages     *lru.Cache[pageKey, io.ReaderAt]
	downloads *lru.Cache[FileEntry, *os.File] // The finalizer of an evicted file closes it once no read uses it.
	requests  singleflight.Group
}

type pageKey struct {
	entry  FileEntry
	offset int64
}

func newHTTPStorage(baseURL string, rootCAs *x509.CertPool) (*httpStorage, error) {
	// The URL appears in errors and logs, so it must not be able to carry a secret.
	if strings.ContainsAny(baseURL, "@?#") {
		return nil, errors.New("an archive URL has a user name, a query or a fragment, expected http://HOST/PATH or https://HOST/PATH")
	}
	if parsed, err := url.Parse(baseURL); err != nil || parsed.Hostname() == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
		return nil, fmt.Errorf("archive=%q, expected a directory, http://HOST/PATH or https://HOST/PATH", baseURL)
	}
	pages, pageError := lru.New[pageKey, io.ReaderAt](maxCachedPages)
	downloads, downloadError := lru.New[FileEntry, *os.File](maxCachedDownloads)
	client := &http.Client{
		Transport: &http.Transport{
			TLSClientConfig:     &tls.Config{RootCAs: rootCAs, MinVersion: tls.VersionTLS12},
			MaxIdleConnsPerHost: 8,
			IdleConnTimeout:     time.Minute,
			DisableCompression:  true,
		},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	return &httpStorage{baseURL: strings.TrimRight(baseURL, "/") + "/", client: client, pages: pages, downloads: downloads}, errors.Join(pageError, downloadError)
}

// fetchRange requests length bytes at offset. getOutput is told whether the response is the whole file instead, and returns where
// to copy how many of its bytes.
func (h *httpStorage) fetchRange(ctx context.Context, name string, offset, length int64, getOutput func(isWhole bool) (io.Writer, int64, error)) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(progressTimeout, func() { cancel(fmt.Errorf("no progress in %s", progressTimeout)) })
	defer timer.Stop()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, h.baseURL+name, nil)
	if err != nil {
		return err
	}
	request.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", offset, offset+length-1))
	if name == ManifestName {
		request.Header.Set("Cache-Control", "no-cache")
	}
	response, err := h.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	switch response.StatusCode {
	case http.StatusOK, http.StatusPartialContent:
	case http.StatusRequestedRangeNotSatisfiable:
		return nil // The file ends before offset.
	case http.StatusNotFound:
		return fmt.Errorf("HTTP 404: %w", fs.ErrNotExist)
	default:
		return fmt.Errorf("HTTP %d, expected 200 or 206", response.StatusCode)
	}
	output, remainingBytes, err := getOutput(response.StatusCode == http.StatusOK)
	for ; err == nil && remainingBytes > 0; remainingBytes -= pageBytes {
		timer.Reset(progressTimeout)
		_, err = io.CopyN(output, response.Body, min(remainingBytes, pageBytes))
	}
	if errors.Is(err, io.EOF) { // An interrupted response gives io.ErrUnexpectedEOF.
		return nil
	}
	return err
}

func (h *httpStorage) readStart(ctx context.Context, name string, maxBytes int64) ([]byte, error) {
	var content bytes.Buffer
	err := h.fetchRange(ctx, name, 0, maxBytes, func(bool) (io.Writer, int64, error) { return &content, maxBytes, nil })
	return content.Bytes(), err
}

func (h *httpStorage) visitContent(ctx context.Context, entry FileEntry, visit func(io.ReaderAt) error) error {
	err := visit(remoteFile{ctx, h, entry})
	if errors.Is(err, ErrDamaged) { // The file may be replaced.
		h.pages.Purge()
		h.downloads.Remove(entry)
	}
	return err
}

func (h *httpStorage) findPage(key pageKey) (page io.ReaderAt, exists bool) {
	if download, exists := h.downloads.Get(key.entry); exists {
		return io.NewSectionReader(download, key.offset, pageBytes), true
	}
	return h.pages.Get(key)
}

// getPage shares one request between concurrent callers, so that request outlives a caller's context.
func (h *httpStorage) getPage(ctx context.Context, key pageKey) (io.ReaderAt, error) {
	if page, exists := h.findPage(key); exists {
		return page, nil
	}
	results := h.requests.DoChan(fmt.Sprint(key.entry.Range.GetFileName(), key.offset), func() (any, error) {
		return h.fetchPage(context.WithoutCancel(ctx), key)
	})
	select {
	case result := <-results:
		page, _ := result.Val.(io.ReaderAt)
		return page, result.Err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

func (h *httpStorage) fetchPage(ctx context.Context, key pageKey) (io.ReaderAt, error) {
	var content bytes.Buffer
	var download *os.File
	err := h.fetchRange(ctx, key.entry.Range.GetFileName(), key.offset, pageBytes, func(isWhole bool) (_ io.Writer, _ int64, err error) {
		if !isWhole {
			content.Grow(pageBytes + bytes.MinRead)
			return &content, pageBytes, nil
		}
		if key.entry.Size > maxDownloadBytes {
			return nil, 0, fmt.Errorf("size=%d, expected at most %d from a server that ignores Range", key.entry.Size, int64(maxDownloadBytes))
		}
		download, err = os.CreateTemp("", "puddlewick-archive")
		if err != nil {
			return nil, 0, err
		}
		return download, int64(key.entry.Size), os.Remove(download.Name())
	})
	if err != nil {
		return nil, err
	}
	if download != nil {
		h.downloads.Add(key.entry, download)
		return io.NewSectionReader(download, key.offset, pageBytes), nil
	}
	page := bytes.NewReader(content.Bytes())
	h.pages.Add(key, page)
	return page, nil
}

// remoteFile is valid during one call of visitContent.
type remoteFile struct {
	ctx     context.Context
	storage *httpStorage
	entry   FileEntry
}

func (f remoteFile) ReadAt(buffer []byte, offset int64) (int, error) {
	for filledBytes := 0; filledBytes < len(buffer); {
		next := offset + int64(filledBytes)
		page, err := f.storage.getPage(f.ctx, pageKey{f.entry, next - next%pageBytes})
		if err != nil {
			return filledBytes, err
		}
		part := buffer[filledBytes:min(len(buffer), filledBytes+int(pageBytes-next%pageBytes))]
		count, err := page.ReadAt(part, next%pageBytes)
		filledBytes += count
		if count < len(part) {
			return filledBytes, err
		}
	}
	return len(buffer), nil
}
