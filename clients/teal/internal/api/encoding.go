package api

import (
	"bytes"
	"encoding/json"
	"io"
	"mime"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

func (c *call) writeJSON(body any) error {
	if err := c.recheckReady(); err != nil {
		return err
	}
	c.writer.Header().Set("Content-Type", mediaJSON)
	_ = json.NewEncoder(c.writer).Encode(body)
	return nil
}

func (c *call) writeData(data any) error { return c.writeJSON(object{"data": data}) }

func withFinality(data any, isFinalized bool) object {
	return object{"data": data, "finalized": isFinalized, "execution_optimistic": false}
}

func (c *call) writeSSZ(data []byte, isFinalized bool) error {
	return c.copySSZ(bytes.NewReader(data), len(data), isFinalized)
}

func (c *call) copySSZ(source io.Reader, size int, isFinalized bool) error {
	if err := c.recheckReady(); err != nil {
		return err
	}
	header := c.writer.Header()
	header.Set("Content-Type", mediaSSZ)
	header.Set("Content-Length", strconv.Itoa(size))
	header.Set("Puddlewick-Finalized", strconv.FormatBool(isFinalized))
	_, _ = io.Copy(c.writer, source)
	return nil
}

// encodeSSZ answers with a finalized value that is in memory anyway.
func (c *call) encodeSSZ(pointer any) error {
	if err := c.reserveResponse(ssz.Measure(pointer)); err != nil {
		return err
	}
	return c.writeSSZ(ssz.Encode(pointer), true)
}

// writeItems answers with a data array of count items and then the members in suffix. It encodes them in
// chunks, because a whole response would take several times the memory of its source.
func (c *call) writeItems(count int, appendItem func(output []byte, index int) []byte, suffix string) error {
	c.writer.Header().Set("Content-Type", mediaJSON)
	_, err := io.WriteString(c.writer, `{"data":[`)
	var chunk []byte
	for start := 0; start < count && err == nil; start += responseChunkItems {
		chunk = chunk[:0]
		for index := start; index < min(count, start+responseChunkItems); index++ {
			if index > 0 {
				chunk = append(chunk, ',')
			}
			chunk = appendItem(chunk, index)
		}
		_, err = c.writer.Write(chunk)
	}
	_, _ = io.WriteString(c.writer, "]"+suffix+"}\n")
	return nil
}

// appendJSON takes a value whose type cannot fail to encode.
func appendJSON(output []byte, value any) []byte {
	buffer := bytes.NewBuffer(output)
	_ = json.NewEncoder(buffer).Encode(value)
	return bytes.TrimSuffix(buffer.Bytes(), []byte("\n"))
}

// acceptsSSZ lets the most specific matching range decide.
func acceptsSSZ(accept string) bool {
	bestSpecificity, isAccepted := -1, accept == ""
	for item := range strings.SplitSeq(accept, ",") {
		media, parameters, _ := mime.ParseMediaType(item)
		if specificity := slices.Index([]string{"*/*", "application/*", mediaSSZ}, media); specificity > bestSpecificity {
			quality, err := strconv.ParseFloat(parameters["q"], 64)
			bestSpecificity, isAccepted = specificity, err != nil || quality > 0
		}
	}
	return isAccepted
}

func requireSSZ(handle func(*call) error) func(*call) error {
	return func(c *call) error {
		if accept := strings.Join(c.request.Header.Values("Accept"), ","); !acceptsSSZ(accept) {
			return newHTTPError(http.StatusNotAcceptable, types.CodeNotAcceptable, "Accept=%q, expected it to allow %s", accept, mediaSSZ)
		}
		return handle(c)
	}
}
