package store

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"net/url"
	"syscall"

	"github.com/mattn/go-sqlite3"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/durable"
)

const (
	// CacheBytes is the size of SQLite's page cache.
	CacheBytes = 2 << 20
	// PageBytes applies to a new database. A segment's three commits each write a page of every table and index that they
	// change, so small pages save a third of all writes (journal/teal-epoch-writes.md).
	PageBytes       = 1024
	checkpointPages = 4096
)

// ErrDatabaseRead marks a failed query.
var ErrDatabaseRead = errors.New("read from the database")

// database is one SQLite connection. A write joins the open transaction, which commit makes
// durable, so many imports share one fsync. It is not safe for concurrent use.
type database struct {
	pool          *sql.DB
	connection    *sql.Conn
	statements    map[string]*sql.Stmt
	inTransaction bool
	// failure is the first error of any statement. SQLite may have rolled back the transaction, even
	// for a read, so nothing is written after it.
	failure error
}

func openDatabase(path string) (*database, error) {
	options := fmt.Sprintf("_locking_mode=EXCLUSIVE&_synchronous=FULL&_cache_size=-%d", CacheBytes>>10)
	pool, err := sql.Open("sqlite3", (&url.URL{Scheme: "file", Path: path, RawQuery: options}).String())
	if err != nil {
		return nil, err
	}
	connection, err := pool.Conn(context.Background())
	if err != nil {
		return nil, errors.Join(classifyError(err), pool.Close())
	}
	// On macOS, fsync alone leaves the data in the drive's cache. After a failed fsync the write-ahead log may
	// be only in the page cache, where no later fsync finds it, so the checkpoint writes its pages again.
	// The driver would set the journal mode before the locking mode. SQLite then maps a file for the log's index,
	// which raises SIGBUS on a full disk.
	_, err = connection.ExecContext(context.Background(), fmt.Sprintf("PRAGMA page_size = %d; PRAGMA wal_autocheckpoint = %d; ", PageBytes, checkpointPages)+
		"PRAGMA fullfsync = ON; PRAGMA checkpoint_fullfsync = ON; PRAGMA journal_mode = WAL; PRAGMA wal_checkpoint(TRUNCATE)")
	if err != nil {
		return nil, errors.Join(classifyError(err), connection.Close(), pool.Close())
	}
	return &database{pool: pool, connection: connection, statements: map[string]*sql.Stmt{}}, nil
}

// classifyError marks SQLite's reports of corruption as durable.ErrDamaged.
func classifyError(err error) error {
	if cause, found := errors.AsType[sqlite3.Error](err); found && (cause.Code == sqlite3.ErrCorrupt || cause.Code == sqlite3.ErrNotADB) {
		return fmt.Errorf("%w: %w", durable.ErrDamaged, err)
	}
	return err
}

// IsSystemError reports whether err comes from the operating system or from SQLite.
func IsSystemError(err error) bool {
	_, isErrno := errors.AsType[syscall.Errno](err)
	_, isSQLite := errors.AsType[sqlite3.Error](err)
	return isErrno || isSQLite
}

func (d *database) prepareStatement(query string) (statement *sql.Stmt, err error) {
	statement = d.statements[query]
	if statement == nil {
		statement, err = d.connection.PrepareContext(context.Background(), query)
		if err != nil {
			return nil, err
		}
		d.statements[query] = statement
	}
	return statement, nil
}

// executeStatement runs a statement inside the open transaction.
func (d *database) executeStatement(query string, arguments ...any) error {
	if d.failure != nil {
		return d.failure
	}
	if !d.inTransaction {
		d.inTransaction = true
		if err := d.executeStatement("BEGIN"); err != nil {
			return err
		}
	}
	statement, err := d.prepareStatement(query)
	if err == nil {
		_, err = statement.Exec(arguments...)
	}
	if err != nil {
		d.failure = fmt.Errorf("write to the database: %w", classifyError(err))
	}
	return d.failure
}

func (d *database) commitTransaction() error {
	if !d.inTransaction {
		return d.failure
	}
	err := d.executeStatement("COMMIT")
	d.inTransaction = false
	return err
}

// scanRows scans each row of a query into targets and then calls visit.
func (d *database) scanRows(query string, arguments []any, visit func() error, targets ...any) error {
	if d.failure == nil {
		if err := d.runQuery(query, arguments, visit, targets); err != nil {
			d.failure = fmt.Errorf("%w: %w", ErrDatabaseRead, classifyError(err))
		}
	}
	return d.failure
}

func (d *database) runQuery(query string, arguments []any, visit func() error, targets []any) error {
	statement, err := d.prepareStatement(query)
	if err != nil {
		return err
	}
	rows, err := statement.Query(arguments...)
	if err != nil {
		return err
	}
	defer rows.Close()
	for rows.Next() {
		if err := rows.Scan(targets...); err != nil {
			return err
		}
		if err := visit(); err != nil {
			return err
		}
	}
	return rows.Err()
}

// queryColumn returns the values of a query with one column.
func queryColumn[T any](d *database, query string, arguments ...any) (values []T, err error) {
	var value T
	err = d.scanRows(query, arguments, func() error { values = append(values, value); return nil }, &value)
	return values, err
}

// querySealed returns the values of a query whose one column holds results of durable.Seal.
func querySealed[T any](d *database, query string, arguments ...any) ([]T, error) {
	column, err := queryColumn[[]byte](d, query, arguments...)
	values := make([]T, len(column))
	for index, sealed := range column {
		value, err := durable.Unseal[T](sealed)
		if err != nil {
			return nil, err
		}
		values[index] = *value
	}
	return values, err
}

// queryFirst is querySealed for one row. It returns chain.ErrNotFound if there is none.
func queryFirst[T any](d *database, query string, arguments ...any) (*T, error) {
	values, err := querySealed[T](d, query, arguments...)
	if err != nil {
		return nil, err
	}
	if len(values) == 0 {
		return nil, chain.ErrNotFound
	}
	return &values[0], nil
}

// closeConnection discards the open transaction.
func (d *database) closeConnection() (err error) {
	for _, statement := range d.statements {
		err = errors.Join(err, statement.Close())
	}
	return errors.Join(err, d.connection.Close(), d.pool.Close())
}
