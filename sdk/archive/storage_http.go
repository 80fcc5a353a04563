package archive

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"strconv"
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
	// suspensionTime after a progressTimeout, each request for that file fails at once. A reader then gets on with its other sources.
	// The manifest's suspension applies to every file.
	suspensionTime    = time.Minute
	maxSuspendedFiles = 1024
)

var errNoProgress = fmt.Errorf("no progress in %s", progressTimeout)

// httpStorage reads from a static server. It sends no credential.
type httpStorage struct {
	baseURL   string
	client    *http.Client
	pages     *lru.Cache[pageKey, filePage]
	downloads *lru.Cache[FileEntry, filePage] // The finalizer of an evicted file closes it once no read uses it.
	requests  singleflight.Group
	// resumeTimes has the end of the last suspension, by file name.
	resumeTimes *lru.Cache[string, time.Time]
}

// filePage is a part of a file with fileSize bytes.
type filePage struct {
	io.ReaderAt
	fileSize int64
}

type pageKey struct {
	entry  FileEntry
	offset int64
}

func newHTTPStorage(baseURL string, options Options) (*httpStorage, error) {
	// The URL appears in errors and logs, so it must not be able to carry a secret.
	if strings.ContainsAny(baseURL, "@?#") {
		return nil, errors.New("an archive URL has a user name, a query or a fragment, expected http://HOST/PATH or https://HOST/PATH")
	}
	if parsed, err := url.Parse(baseURL); err != nil || parsed.Hostname() == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
		return nil, fmt.Errorf("archive=%q, expected a directory, http://HOST/PATH or https://HOST/PATH", baseURL)
	}
	pages, pageError := lru.New[pageKey, filePage](maxCachedPages)
	downloads, downloadError := lru.New[FileEntry, filePage](maxCachedDownloads)
	resumeTimes, suspensionError := lru.New[string, time.Time](maxSuspendedFiles)
	client := &http.Client{
		Transport: cmp.Or[http.RoundTripper](options.Transport, &http.Transport{
			TLSClientConfig:     &tls.Config{RootCAs: options.RootCAs, MinVersion: tls.VersionTLS12},
			MaxIdleConnsPerHost: 8,
			IdleConnTimeout:     time.Minute,
			DisableCompression:  true,
		}),
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	return &httpStorage{baseURL: strings.TrimRight(baseURL, "/") + "/", client: client, pages: pages, downloads: downloads, resumeTimes: resumeTimes},
		errors.Join(pageError, downloadError, suspensionError)
}

// fetchRange requests length bytes at offset. getOutput gets the response, which may be the whole file instead, and returns where
// to copy how many of its bytes. It is not called if the file ends before offset.
func (h *httpStorage) fetchRange(ctx context.Context, name string, offset, length int64, getOutput func(*http.Response) (io.Writer, int64, error)) error {
	for _, suspendedName := range []string{ManifestName, name} {
		if resumeTime, _ := h.resumeTimes.Get(suspendedName); time.Now().Before(resumeTime) {
			return fmt.Errorf("%w: %w for %s; the next request is in %s", ErrUnavailable, errNoProgress, suspendedName, time.Until(resumeTime).Round(time.Second))
		}
	}
	err := h.sendRequest(ctx, name, offset, length, getOutput)
	if errors.Is(err, errNoProgress) {
		if name != ManifestName {
			_, _ = h.readStart(ctx, ManifestName, 1) // Its timeout distinguishes a silent server from one silent file.
		}
		h.resumeTimes.Add(name, time.Now().Add(suspensionTime))
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return err
}

// sendRequest is fetchRange without suspensions.
func (h *httpStorage) sendRequest(
	ctx context.Context, name string, offset, length int64, getOutput func(*http.Response) (io.Writer, int64, error),
) (err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer func() {
		if err != nil && ctx.Err() != nil { // A transport need not return the cause.
			err = context.Cause(ctx)
		}
	}()
	timer := time.AfterFunc(progressTimeout, func() { cancel(errNoProgress) })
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
	output, remainingBytes, err := getOutput(response)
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
	err := h.fetchRange(ctx, name, 0, maxBytes, func(*http.Response) (io.Writer, int64, error) { return &content, maxBytes, nil })
	return content.Bytes(), err
}

func (h *httpStorage) visitContent(ctx context.Context, entry FileEntry, visit func(storedFile) error) error {
	err := visit(remoteFile{ctx, h, entry})
	if errors.Is(err, ErrDamaged) { // The file may be replaced.
		h.pages.Purge()
		h.downloads.Remove(entry)
	}
	return err
}

func (h *httpStorage) findPage(key pageKey) (page filePage, exists bool) {
	if download, exists := h.downloads.Get(key.entry); exists {
		return filePage{io.NewSectionReader(download, key.offset, pageBytes), download.fileSize}, true
	}
	return h.pages.Get(key)
}

// getPage shares one request between concurrent callers, so that request outlives a caller's context.
func (h *httpStorage) getPage(ctx context.Context, key pageKey) (filePage, error) {
	if page, exists := h.findPage(key); exists {
		return page, nil
	}
	results := h.requests.DoChan(fmt.Sprint(key.entry.Range.GetFileName(), key.offset), func() (any, error) {
		return h.fetchPage(context.WithoutCancel(ctx), key)
	})
	select {
	case result := <-results:
		page, _ := result.Val.(filePage)
		return page, result.Err
	case <-ctx.Done():
		return filePage{}, context.Cause(ctx)
	}
}

func (h *httpStorage) fetchPage(ctx context.Context, key pageKey) (filePage, error) {
	var content bytes.Buffer
	var download *os.File
	var fileSize int64
	err := h.fetchRange(ctx, key.entry.Range.GetFileName(), key.offset, pageBytes, func(response *http.Response) (_ io.Writer, _ int64, err error) {
		if response.StatusCode == http.StatusPartialContent {
			contentRange := response.Header.Get("Content-Range")
			_, sizeText, _ := strings.Cut(contentRange, "/")
			if fileSize, err = strconv.ParseInt(sizeText, 10, 64); err != nil {
				return nil, 0, fmt.Errorf("Content-Range=%.80q, expected the file's size after a slash", contentRange)
			}
			content.Grow(pageBytes + bytes.MinRead)
			return &content, pageBytes, nil
		}
		if size := max(int64(key.entry.Size), response.ContentLength); size > maxDownloadBytes {
			return nil, 0, fmt.Errorf("size=%d, expected at most %d from a server that ignores Range", size, int64(maxDownloadBytes))
		}
		download, err = os.CreateTemp("", "puddlewick-archive")
		if err != nil {
			return nil, 0, err
		}
		return download, maxDownloadBytes, os.Remove(download.Name())
	})
	if err == nil && download != nil {
		fileSize, err = localFile{download}.getSize()
	}
	if err != nil {
		return filePage{}, err
	}
	if download != nil {
		h.downloads.Add(key.entry, filePage{download, fileSize})
		return filePage{io.NewSectionReader(download, key.offset, pageBytes), fileSize}, nil
	}
	page := filePage{bytes.NewReader(content.Bytes()), fileSize}
	h.pages.Add(key, page)
	return page, nil
}

// remoteFile is valid during one call of visitContent.
type remoteFile struct {
	ctx     context.Context
	storage *httpStorage
	entry   FileEntry
}

// getSize requests the page that has the footer if the manifest is right, and the first page if the file ends before that.
func (f remoteFile) getSize() (int64, error) {
	lastOffset := max(int64(f.entry.Size)-1, 0)
	page, err := f.storage.getPage(f.ctx, pageKey{f.entry, lastOffset - lastOffset%pageBytes})
	if err == nil && page.fileSize == 0 {
		page, err = f.storage.getPage(f.ctx, pageKey{f.entry, 0})
	}
	return page.fileSize, err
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
