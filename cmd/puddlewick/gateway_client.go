package main

import (
	"github.com/spf13/cobra"

	"puddlewick.example/puddlewick/internal/gateway/gatewayapi"
	"puddlewick.example/puddlewick/sdk"
)

// gatewayFlags select the gateway through which a command looks up a UETR.
type gatewayFlags struct{ url, tokenPath, caPath string }

func addGatewayFlags(command *cobra.Command) *gatewayFlags {
	flags := &gatewayFlags{}
	command.Flags().StringVar(&flags.url, "gateway", "", "`URL` of a gateway, to look up UETRs")
	command.Flags().StringVar(&flags.tokenPath, "caller-token-file", "", "`file` with the gateway's caller token")
	command.Flags().StringVar(&flags.caPath, "gateway-ca-file", "", "PEM `file` that verifies the gateway's certificate (default: the system's roots)")
	command.MarkFlagsRequiredTogether("gateway", "caller-token-file")
	return flags
}

// openGatewayClient returns nil without --gateway.
func (f *gatewayFlags) openGatewayClient() (*gatewayapi.Client, error) {
	if f.url == "" {
		return nil, nil
	}
	options, err := sdk.ReadOptions(f.tokenPath, f.caPath)
	if err != nil {
		return nil, err
	}
	return gatewayapi.NewClient(f.url, options)
}
