package keyloader

import (
	"context"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/miekg/pkcs11"
	"golang.org/x/sync/semaphore"
)

// minResetInterval limits how often an absent token ends the sessions of its library's other tokens.
const minResetInterval = time.Second

const (
	// resetTimeout bounds the wait for running calls, during which no other call starts. One of them may never return.
	resetTimeout = time.Second
	// resetBackoff is the time without a reset after that timeout.
	resetBackoff = 10 * time.Second
	// callPermitCount exceeds any number of concurrent calls.
	callPermitCount = math.MaxInt32
)

// deviceModules maps the path of a library to its *deviceModule. A library's state belongs to the whole process.
var deviceModules sync.Map

// deviceModule is a loaded PKCS#11 library.
type deviceModule struct {
	*pkcs11.Ctx

	// callPermits has one permit taken during every call of the library, and all during C_Finalize.
	callPermits      *semaphore.Weighted
	isResetSuspended atomic.Bool
	// generation counts the resets. A handle from an earlier one may name another key's session.
	generation uint64
	resetAt    time.Time

	loginMutex sync.Mutex // Serializes C_Initialize and C_Login. With callPermits, it guards the fields below.
	// isOwned is false if other code of the process has initialized the library, and may have sessions.
	isOwned bool
	// refusals are never tried again, because a few wrong PINs lock a token.
	refusals map[tokenPIN]error
}

type tokenPIN struct{ label, serial, pin string }

// unreachableTokenError is a failure that may last until the library is reset.
type unreachableTokenError struct{ error }

func (e unreachableTokenError) Unwrap() error { return e.error }

func newDeviceModule(library *pkcs11.Ctx) *deviceModule {
	return &deviceModule{Ctx: library, callPermits: semaphore.NewWeighted(callPermitCount), refusals: map[tokenPIN]error{}}
}

func loadModule(path string) (*deviceModule, error) {
	resolvedPath, err := filepath.EvalSymlinks(path)
	if err != nil {
		resolvedPath = path // The dynamic loader searches for a bare name.
	}
	module, isLoaded := deviceModules.Load(resolvedPath)
	if !isLoaded {
		library := pkcs11.New(path)
		if library == nil {
			return nil, fmt.Errorf("module-path=%q cannot be loaded, expected a PKCS#11 library", path)
		}
		module, _ = deviceModules.LoadOrStore(resolvedPath, newDeviceModule(library))
	}
	return module.(*deviceModule), nil
}

// resetLibrary ends all sessions. Some libraries look for tokens only in C_Initialize.
func (m *deviceModule) resetLibrary() {
	if m.isResetSuspended.Load() {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), resetTimeout)
	defer cancel()
	if m.callPermits.Acquire(ctx, callPermitCount) != nil {
		m.isResetSuspended.Store(true)
		time.AfterFunc(resetBackoff, func() { m.isResetSuspended.Store(false) })
		return
	}
	defer m.callPermits.Release(callPermitCount)
	if m.isOwned && time.Since(m.resetAt) >= minResetInterval {
		_ = m.Finalize() // The next openSession reports a library that is still unusable.
		m.generation++
		m.resetAt = time.Now()
	}
}

// openSession returns a session that is logged in. The caller holds one of callPermits.
func (m *deviceModule) openSession(location *deviceLocation) (pkcs11.SessionHandle, pkcs11.TokenInfo, error) {
	m.loginMutex.Lock()
	defer m.loginMutex.Unlock()
	err := m.Initialize()
	if err == nil {
		m.isOwned = true
	} else if !errors.Is(err, pkcs11.Error(pkcs11.CKR_CRYPTOKI_ALREADY_INITIALIZED)) {
		return 0, pkcs11.TokenInfo{}, fmt.Errorf("initialize %s: %w", location.modulePath, err)
	}
	slot, token, err := m.findSlot(location)
	if err != nil {
		return 0, token, unreachableTokenError{err}
	}
	session, err := m.OpenSession(slot, pkcs11.CKF_SERIAL_SESSION)
	if err != nil {
		return 0, token, unreachableTokenError{fmt.Errorf("open a session: %w", err)}
	}
	err = m.logIn(session, pkcs11.CKU_USER, token, location)
	if err != nil {
		_ = m.CloseSession(session) // It fails if the device has closed the session already.
		return 0, token, fmt.Errorf("log in to token=%q: %w", token.Label, err)
	}
	return session, token, nil
}

// authorizeSignature gives the PIN again after C_SignInit, as a key with CKA_ALWAYS_AUTHENTICATE requires. The caller holds one of callPermits.
func (m *deviceModule) authorizeSignature(session pkcs11.SessionHandle, token pkcs11.TokenInfo, location *deviceLocation) error {
	m.loginMutex.Lock()
	defer m.loginMutex.Unlock()
	return m.logIn(session, pkcs11.CKU_CONTEXT_SPECIFIC, token, location)
}

// logIn replaces a refused location.pin with the present content of its pin-source.
func (m *deviceModule) logIn(session pkcs11.SessionHandle, userType uint, token pkcs11.TokenInfo, location *deviceLocation) error {
	attempt := tokenPIN{token.Label, token.SerialNumber, location.pin}
	if refusal := m.refusals[attempt]; refusal != nil {
		pin, err := readPIN(location.uri)
		attempt.pin = pin
		if err != nil || pin == "" || m.refusals[attempt] != nil { // A file is empty while it is rewritten.
			return errors.Join(refusal, err)
		}
		location.pin = pin
	}
	err := m.Login(session, userType, attempt.pin)
	code, _ := errors.AsType[pkcs11.Error](err)
	switch {
	case err == nil || code == pkcs11.CKR_USER_ALREADY_LOGGED_IN:
		return nil
	case code == pkcs11.CKR_PIN_INCORRECT || code == pkcs11.CKR_PIN_INVALID || code == pkcs11.CKR_PIN_LEN_RANGE:
		m.refusals[attempt] = fmt.Errorf("%w; this process does not try that PIN again, so correct pin-source", err)
		return m.refusals[attempt]
	case code == pkcs11.CKR_PIN_LOCKED || code == pkcs11.CKR_PIN_EXPIRED:
		return err
	}
	return unreachableTokenError{err}
}

func (m *deviceModule) findSlot(location *deviceLocation) (slot uint, token pkcs11.TokenInfo, err error) {
	candidates, err := m.GetSlotList(true)
	if err != nil {
		return 0, token, fmt.Errorf("list the tokens: %w", err)
	}
	library, _ := m.GetInfo() // After a failure, only a URI without its attributes matches. So too for a slot.
	matchCount := 0
	for _, candidate := range candidates {
		info, err := m.GetTokenInfo(candidate)
		slotInfo, _ := m.GetSlotInfo(candidate)
		if err == nil && location.matchesToken(describeToken(library, candidate, slotInfo, info)) {
			slot, token = candidate, info
			matchCount++
		}
	}
	if matchCount != 1 {
		return 0, token, fmt.Errorf("%d tokens match %q, expected 1", matchCount, location.tokenAttributes)
	}
	return slot, token, nil
}
