package devnet

import (
	"context"
	"net/http"

	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
)

func isAPIAnswering(ctx context.Context, _ *devnetdir.Directory, node devnetdir.Node) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, node.APIURL+"/eth/v1/node/health", nil)
	if err != nil {
		return false
	}
	response, err := http.DefaultClient.Do(request)
	return err == nil && response.Body.Close() == nil
}
