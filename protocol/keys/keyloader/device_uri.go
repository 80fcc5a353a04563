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
var errDeviceURI = errors.New(
	"invalid PKCS#11 URI, expected pkcs11:token=LABEL;object=LABEL?module-path=/LIBRARY&pin-source=/FILE, or serial for token and id for object")

// deviceLocation is a parsed RFC 7512 URI.
type deviceLocation struct {
	modulePath, pin string
	// tokenAttributes has the path attributes that restrict the library, the slot or the token.
	tokenAttributes map[string]string
	keyAttributes   []*pkcs11.Attribute
	uri             *pkcs11uri.Pkcs11URI
}

func parseDeviceURI(text string) (deviceLocation, error) {
	uri := pkcs11uri.New()
	location := deviceLocation{uri: uri, tokenAttributes: map[string]string{}}
	err := uri.Parse(text)
	if err != nil {
		return location, errDeviceURI
	}
	location.modulePath, _ = uri.GetQueryAttribute("module-path", false)
	path, _, _ := strings.Cut(strings.TrimPrefix(text, "pkcs11:"), "?")
	for attribute := range strings.SplitSeq(path, ";") {
		name, _, _ := strings.Cut(attribute, "=")
		if err := location.addPathAttribute(name); err != nil {
			return location, err
		}
	}
	if location.modulePath == "" || location.tokenAttributes["token"]+location.tokenAttributes["serial"] == "" || len(location.keyAttributes) == 0 {
		return location, errDeviceURI
	}
	location.pin, err = readPIN(uri)
	return location, err
}

// addPathAttribute refuses an unknown name, because by RFC 7512 such a URI matches nothing.
func (l *deviceLocation) addPathAttribute(name string) error {
	value, _ := l.uri.GetPathAttribute(name, false)
	_, isTokenAttribute := describeToken(pkcs11.Info{}, 0, pkcs11.SlotInfo{}, pkcs11.TokenInfo{})[name]
	switch {
	case name == "library-version" && !strings.Contains(value, "."):
		l.tokenAttributes[name] = value + ".0"
	case isTokenAttribute:
		l.tokenAttributes[name] = value
	case name == "object":
		l.keyAttributes = append(l.keyAttributes, pkcs11.NewAttribute(pkcs11.CKA_LABEL, value))
	case name == "id":
		l.keyAttributes = append(l.keyAttributes, pkcs11.NewAttribute(pkcs11.CKA_ID, value))
	case name != "type":
		return fmt.Errorf("%w; RFC 7512 has no path attribute %q", errDeviceURI, name)
	case value != "private" && value != "public": // Either object names the key pair.
		return fmt.Errorf("%w; type=%q, expected private or public", errDeviceURI, value)
	}
	return nil
}

// describeToken returns the path attributes of RFC 7512 that a token has.
func describeToken(library pkcs11.Info, slotID uint, slot pkcs11.SlotInfo, token pkcs11.TokenInfo) map[string]string {
	return map[string]string{
		"library-manufacturer": library.ManufacturerID, "library-description": library.LibraryDescription,
		"library-version": fmt.Sprintf("%d.%d", library.LibraryVersion.Major, library.LibraryVersion.Minor),
		"slot-id":         fmt.Sprint(slotID), "slot-manufacturer": slot.ManufacturerID, "slot-description": slot.SlotDescription,
		"token": token.Label, "serial": token.SerialNumber, "manufacturer": token.ManufacturerID, "model": token.Model,
	}
}

func (l *deviceLocation) matchesToken(actual map[string]string) bool {
	for name, value := range l.tokenAttributes {
		if actual[name] != value {
			return false
		}
	}
	return true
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
