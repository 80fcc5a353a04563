package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"puddlewick.example/puddlewick/internal/doctor"
	"puddlewick.example/puddlewick/internal/nodeconfig"
	"puddlewick.example/puddlewick/internal/signer/signerconfig"
	"puddlewick.example/puddlewick/sdk"
)

func newDoctorCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "doctor [NODE_DIR]",
		Short: "Check a node, its signer and the network's votes, and say what to do",
		Long: `Check a node and its signer. NODE_DIR holds node.yaml, signer.yaml or both; the network and the
API's address come from there. Without it, only what the API shows is checked. For a directory
with only a signer, --node adds the checks that need the chain. Of several nodes the first is
checked, and its finalized chain is compared with those of the others.
The exit status is 1 if a check fails, and 0 if there are only warnings.`,
		Args: cobra.MaximumNArgs(1),
	}
	flags, isJSON := addConnectionFlags(command), addJSONFlag(command)
	contributionPaths := addContributionFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		options, err := flags.openDoctorOptions(arguments, *contributionPaths)
		if err != nil {
			return err
		}
		findings := doctor.Examine(command.Context(), options)
		if *isJSON {
			err = printJSON(command.OutOrStdout(), findings)
		} else {
			err = printFindings(command.OutOrStdout(), findings)
		}
		for _, finding := range findings {
			if finding.Severity == doctor.Failure {
				return fmt.Errorf("the %s check failed", finding.Check)
			}
		}
		return err
	}
	return command
}

func (f *connectionFlags) openDoctorOptions(arguments, contributionPaths []string) (options doctor.Options, err error) {
	hasNode := true
	if len(arguments) > 0 {
		options.NodePath = arguments[0]
		if err := f.applyDirectoryDefaults(options.NodePath); err != nil {
			return options, err
		}
		if f.networkPath == "" && f.devnetPath == "" {
			return options, fmt.Errorf("the configuration in %s has no network-dir, expected the network directory's path", options.NodePath)
		}
		hasNode = len(f.nodeURLs) > 0
	}
	c, err := f.openConnection()
	if err != nil {
		return options, err
	}
	options.Network, options.TokenPath = c.network, f.tokenPath
	options.Contributions, err = c.readContributions(contributionPaths)
	if err != nil || !hasNode {
		return options, err
	}
	nodeURLs, clientOptions, err := c.selectNodes(0)
	if err != nil {
		return options, err
	}
	clients := make([]*sdk.Client, len(nodeURLs))
	for index, nodeURL := range nodeURLs {
		if clients[index], err = sdk.NewClient(nodeURL, clientOptions); err != nil {
			return options, err
		}
	}
	options.Client, options.OtherClients = clients[0], clients[1:]
	return options, nil
}

// applyDirectoryDefaults takes the flags that are not set from the node's configuration, or else the signer's.
func (f *connectionFlags) applyDirectoryDefaults(path string) error {
	node, err := nodeconfig.ReadNode(path)
	if errors.Is(err, fs.ErrNotExist) {
		return f.applySignerDefaults(path)
	}
	if err != nil {
		return err
	}
	if len(f.nodeURLs) == 0 {
		f.nodeURLs = []string{node.GetLocalAPIURL()}
	}
	f.networkPath, f.caPath = cmp.Or(f.networkPath, node.NetworkDirectory), cmp.Or(f.caPath, node.TLSCertificate)
	return nil
}

func (f *connectionFlags) applySignerDefaults(path string) error {
	signer, err := signerconfig.ReadFile(filepath.Join(path, nodeconfig.SignerFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s has neither %s nor %s, expected a node's or a signer's directory", path, nodeconfig.NodeFileName, nodeconfig.SignerFileName)
	}
	if err != nil {
		return err
	}
	f.networkPath = cmp.Or(f.networkPath, signer.NetworkDirectory)
	return nil
}

func printFindings(output io.Writer, findings []doctor.Finding) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	for _, finding := range findings {
		fmt.Fprintf(table, "%s\t%s\t%s\n", finding.Severity, finding.Check, finding.Message)
		if finding.Advice != "" {
			fmt.Fprintf(table, "\t\t%s\n", finding.Advice)
		}
	}
	return table.Flush()
}
