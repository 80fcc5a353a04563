package keyloader

import (
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
	"strings"

	"github.com/miekg/pkcs11"
	pkcs11uri "github.com/stefanberger/go-pkcs11uri"

	"puddlewick.example/puddlewick/protocol/keys"
)

// errDeviceURI does not quote the URI, which may contain a PIN.
var errDeviceURI = errors.New("invalid PKCS#11 URI, expected pkcs11:token=LABEL;object=LABEL?module-path=/LIBRARY&pin-source=/FILE, or serial for token and id for object")

// deviceLocation is a parsed RFC 7512 URI.
type deviceLocation struct {
	modulePath, tokenLabel, tokenSerial, pin string
	keyAttributes                            []*pkcs11.Attribute
	uri                                      *pkcs11uri.Pkcs11URI
}

func parseDeviceURI(text string) (deviceLocation, error) {
	uri := pkcs11uri.New()
	location := deviceLocation{uri: uri}
	err := uri.Parse(text)
	if err != nil {
		return location, errDeviceURI
	}
	location.modulePath, _ = uri.GetQueryAttribute("module-path", false)
	location.tokenLabel, _ = uri.GetPathAttribute("token", false)
	location.tokenSerial, _ = uri.GetPathAttribute("serial", false)
	if label, exists := uri.GetPathAttribute("object", false); exists {
		location.keyAttributes = append(location.keyAttributes, pkcs11.NewAttribute(pkcs11.CKA_LABEL, label))
	}
	if id, exists := uri.GetPathAttribute("id", false); exists {
		location.keyAttributes = append(location.keyAttributes, pkcs11.NewAttribute(pkcs11.CKA_ID, id))
	}
	if location.modulePath == "" || location.tokenLabel+location.tokenSerial == "" || len(location.keyAttributes) == 0 {
		return location, errDeviceURI
	}
	location.pin, err = readPIN(uri)
	return location, err
}

// readPIN replaces the library's GetPIN, which checks no file mode and keeps the line ending.
func readPIN(uri *pkcs11uri.Pkcs11URI) (string, error) {
	if pin, exists := uri.GetQueryAttribute("pin-value", false); exists {
		return pin, nil
	}
	sourceText, _ := uri.GetQueryAttribute("pin-source", false)
	source, err := url.Parse(sourceText)
	if err != nil || source.Scheme != "" && source.Scheme != "file" || !filepath.IsAbs(source.Path) {
		return "", errDeviceURI
	}
	pin, err := keys.ReadSecretFile(source.Path)
	if err != nil {
		return "", fmt.Errorf("read pin-source: %w", err)
	}
	return strings.TrimRight(string(pin), "\r\n"), nil
}
