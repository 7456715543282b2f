package main

import (
	"database/sql"
	"errors"

	_ "modernc.org/sqlite"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
)

// Each event is one transaction, so after any crash state is exactly that of the last
// row of blocks. The first row is final, which the follower tells each node. For each later
// block, overwritten has what the block replaced: a node that never saw it cannot tell us.
const schema = `
	pragma journal_mode = wal;
	create table if not exists state (key blob primary key, value blob not null) without rowid;
	create table if not exists blocks (height integer primary key, hash blob not null);
	create table if not exists overwritten (height integer, key blob, value blob, primary key (height, key)) without rowid;`

type database struct{ *sql.DB }

func open(path string) (database, error) {
	db, err := sql.Open("sqlite", path)
	if err != nil {
		return database{}, err
	}
	_, err = db.Exec(schema)
	if err != nil {
		return database{}, errors.Join(err, db.Close())
	}
	return database{db}, nil
}

// start copies all pages of a scan, or nothing.
func (db database) start(read func(cursor *chain.Bytes) (api.ScanPage, error)) error {
	tx, err := db.Begin()
	if err != nil {
		return err
	}
	t := &transaction{tx: tx}
	var page api.ScanPage
	for more := true; more && t.err == nil; more = page.Cursor != nil {
		page, t.err = read(page.Cursor)
		for _, e := range page.Entries {
			t.exec(`insert into state values (?, ?)`, []byte(e.Key), []byte(e.Value))
		}
	}
	t.exec(`insert into blocks values (?, ?)`, page.Height, page.Hash[:])
	return t.end()
}

// applied lists the blocks from the final one to the newest.
func (db database) applied() (blocks []chain.Ref, _ error) {
	rows, err := db.Query(`select height, hash from blocks order by height`)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	for rows.Next() {
		var height uint64
		var hash []byte
		err = rows.Scan(&height, &hash)
		if err != nil {
			return nil, err
		}
		blocks = append(blocks, chain.Ref{Height: height, Hash: chain.Hash(hash)})
	}
	return blocks, rows.Err()
}

func (db database) commit(event api.ChangeEvent) error {
	tx, err := db.Begin()
	if err != nil {
		return err
	}
	t := &transaction{tx: tx}
	switch event.Type {
	case api.Apply:
		t.exec(`insert into blocks values (?, ?)`, event.Height, event.Hash[:])
		for _, w := range event.Changes {
			t.exec(`insert into overwritten values (?1, ?2, (select value from state where key = ?2))`, event.Height, []byte(w.Key))
		}
		t.write(event.Changes)
	case api.Undo:
		t.write(event.Changes)
		t.forgetAbove(event.Height - 1)
	case client.Rewind:
		t.restore(event.Height)
		t.forgetAbove(event.Height)
	}
	t.exec(`delete from blocks where height < ?`, event.Finalized.Height)
	t.exec(`delete from overwritten where height <= ?`, event.Finalized.Height)
	return t.end()
}

// transaction does nothing more after its first error.
type transaction struct {
	tx  *sql.Tx
	err error
}

func (t *transaction) exec(statement string, args ...any) {
	if t.err == nil {
		_, t.err = t.tx.Exec(statement, args...)
	}
}

func (t *transaction) end() error {
	if t.err != nil {
		return errors.Join(t.err, t.tx.Rollback())
	}
	return t.tx.Commit()
}

func (t *transaction) write(changes []api.Write) {
	for _, w := range changes {
		if w.Value == nil {
			t.exec(`delete from state where key = ?`, []byte(w.Key))
		} else {
			t.exec(`insert or replace into state values (?, ?)`, []byte(w.Key), []byte(*w.Value))
		}
	}
}

// restore gives each key the value that the first block above a height replaced.
func (t *transaction) restore(height uint64) {
	t.exec(`delete from state where key in (select key from overwritten where height > ?)`, height)
	t.exec(`insert into state select key, value
		from (select key, value, min(height) from overwritten where height > ? group by key)
		where value is not null`, height)
}

func (t *transaction) forgetAbove(height uint64) {
	t.exec(`delete from blocks where height > ?`, height)
	t.exec(`delete from overwritten where height > ?`, height)
}
