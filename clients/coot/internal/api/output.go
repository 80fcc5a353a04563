package api

import (
	"encoding/json"
	"net/http"
	"slices"
	"strconv"
	"time"
)

// Write writes a part of a successful response. Each piece has its own timeout, so a large body may take longer.
func (c *call) Write(data []byte) (int, error) {
	if err := c.confirmReady(); err != nil {
		return 0, err
	}
	c.hasStarted = true
	c.releaseWorker()
	for piece := range slices.Chunk(data, writePieceBytes) {
		_ = http.NewResponseController(c.writer).SetWriteDeadline(time.Now().Add(writeTimeout))
		if _, err := c.writer.Write(piece); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func (c *call) reserveResponse(byteCount int) (release func(), err error) {
	if byteCount <= writePieceBytes {
		return func() {}, nil
	}
	if !c.limits.responses.TryAcquire(c.getBudgetKey(), byteCount) {
		return nil, newRateLimitedError("the responses in flight are at their limit of %d bytes", maxResponseBytes)
	}
	return func() { c.limits.responses.Release(c.getBudgetKey(), byteCount) }, nil
}

func (c *call) writeBody(mediaType string, body []byte) error {
	release, err := c.reserveResponse(len(body))
	if err != nil {
		return err
	}
	defer release()
	return c.writeReservedBody(mediaType, body)
}

func (c *call) writeReservedBody(mediaType string, body []byte) error {
	c.writer.Header().Set("Content-Type", mediaType)
	c.writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
	_, err := c.Write(body)
	return err
}

func (c *call) writeJSON(body any) error {
	encoded, err := json.Marshal(body)
	if err != nil {
		return err
	}
	return c.writeBody(mediaJSON, encoded)
}

func (c *call) writeData(data any) error { return c.writeJSON(object{"data": data}) }

func (c *call) writeFlaggedData(data any, isFinalized bool) error {
	return c.writeJSON(object{"data": data, "finalized": isFinalized, "execution_optimistic": false})
}

func (c *call) setSSZHeaders(isFinalized bool) {
	c.writer.Header().Set("Content-Type", mediaSSZ)
	c.writer.Header().Set("Puddlewick-Finalized", strconv.FormatBool(isFinalized))
}

func (c *call) writeSSZ(encoded []byte, isFinalized bool) error {
	c.setSSZHeaders(isFinalized)
	return c.writeBody(mediaSSZ, encoded)
}

func formatNumber(value uint64) string { return strconv.FormatUint(value, 10) }
