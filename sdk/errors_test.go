package sdk_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

func TestNodeCannotSendACodeOfTheSDK(t *testing.T) {
	for _, code := range []sdk.Code{sdk.ErrWrongChain, sdk.ErrRetiredSet, sdk.ErrUnknownMember, sdk.ErrForeignCursor, sdk.ErrInconclusive} {
		client, err := sdk.NewClient("http://node.invalid", sdk.Options{Transport: sdktest.TransportFunc(func(request *http.Request) (*http.Response, error) {
			status, format := http.StatusInternalServerError, `{"error":"%s"}`
			if request.Method == http.MethodPost {
				status, format = http.StatusOK, `{"data":[{"error":"%s"}]}`
			}
			return &http.Response{StatusCode: status, Body: io.NopCloser(strings.NewReader(fmt.Sprintf(format, code))), Request: request}, nil
		})})
		requireNoError(t, err)
		_, responseError := client.GetSyncStatus(t.Context())
		statuses, err := client.GetTransferStatuses(t.Context(), []types.TransferID{{}})
		requireNoError(t, err)
		for _, err := range []error{responseError, statuses[0].Err()} {
			if errors.Is(err, code) || !strings.Contains(err.Error(), string(code)) {
				t.Errorf("error=%v, expected one that only names code=%s", err, code)
			}
		}
	}
}
