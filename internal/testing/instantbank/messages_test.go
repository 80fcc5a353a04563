package instantbank

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"puddlewick.example/puddlewick/sdk"
)

func TestMessagesMatchTheirSchemas(t *testing.T) {
	payment := Payment{UETR: sdk.NewUETR(), Sender: 1, Recipient: 1002, Amount: 1250, Creditor: "Ben", StartedAt: time.Now()}
	for name, message := range map[string]string{"pacs.008.001.08": payment.FormatMessage(), "pacs.004.001.10": payment.FormatReturn(5)} {
		t.Run(name, func(t *testing.T) {
			schemaPath := filepath.Join(os.Getenv("PUDDLEWICK_PUBLIC_VECTORS"), "iso20022", "xsd", name+".xsd")
			if _, err := os.Stat(schemaPath); err != nil {
				t.Skip("PUDDLEWICK_PUBLIC_VECTORS is unset, or lacks the schema")
			}
			command := exec.Command("xmllint", "--noout", "--nonet", "--schema", schemaPath, "-")
			command.Stdin = strings.NewReader(message)
			if output, err := command.CombinedOutput(); err != nil {
				t.Fatalf("xmllint: %v\n%s", err, output)
			}
		})
	}
}
