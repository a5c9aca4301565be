import java.io.StringReader;
import java.math.BigDecimal;
import java.sql.*;
import java.time.*;
import java.util.*;
import org.postgresql.PGConnection;

/** Does what a BI tool does through the PostgreSQL JDBC driver. The URL is in JDBC_URL. */
public class JdbcClient {
    public static void main(String[] scenario) throws Exception {
        try (Connection db = DriverManager.getConnection(System.getenv("JDBC_URL"))) {
            JdbcClient.class.getDeclaredMethod(scenario[0], Connection.class).invoke(null, db);
        }
    }

    static void metadata(Connection db) throws SQLException {
        db.createStatement().execute("CREATE TABLE listed (id BIGINT NOT NULL, price DECIMAL(12,2), day DATE)");
        DatabaseMetaData meta = db.getMetaData();
        expect(rows(meta.getTables(null, "public", "list%", new String[] {"TABLE"}), "TABLE_NAME"), "[listed]");
        expect(
            rows(meta.getColumns(null, "public", "listed", "%"),
                "COLUMN_NAME", "TYPE_NAME", "COLUMN_SIZE", "DECIMAL_DIGITS", "IS_NULLABLE"),
            "[id int8 19 0 NO, price numeric 12 2 YES, day date 13 0 YES]");
        expect(rows(meta.getPrimaryKeys(null, "public", "listed")), "[]");
        expect(rows(meta.getImportedKeys(null, "public", "listed")), "[]");
        expect(rows(meta.getIndexInfo(null, "public", "listed", false, false)), "[]");
        expect(rows(meta.getCatalogs(), "TABLE_CAT").contains(db.getCatalog()), "true");
        expect(rows(meta.getSchemas(), "TABLE_SCHEM").contains(db.getSchema()), "true");
        expect(rows(meta.getTypeInfo(), "TYPE_NAME").contains("timestamptz"), "true");
        expect(meta.getSQLKeywords().isEmpty(), "false");
        expect(db.getTransactionIsolation(), "" + Connection.TRANSACTION_READ_COMMITTED);
        expect(db.isValid(10), "true");
        ResultSetMetaData columns = db.prepareStatement("SELECT price FROM listed WHERE id = ?").getMetaData();
        expect(columns.getColumnTypeName(1) + columns.getPrecision(1) + "," + columns.getScale(1), "numeric12,2");
    }

    /** The driver describes a named statement once, and rounds what later runs give by the scales that it was told. */
    static void scales(Connection db) throws SQLException {
        Statement plain = DriverManager.getConnection(System.getenv("JDBC_URL")).createStatement();
        plain.execute("CREATE TABLE scaled (price DECIMAL(10,2)); INSERT INTO scaled VALUES (19.99)");
        PreparedStatement query = db.prepareStatement("SELECT price * ?, price FROM scaled");
        for (int run = 0; run < 9; run++) {
            if (run == 8) plain.execute("DROP TABLE scaled; CREATE TABLE scaled AS SELECT 1.2345::DECIMAL(10,4) AS price");
            BigDecimal factor = new BigDecimal(run < 7 ? "2" : "1.125"), price = new BigDecimal(run < 8 ? "19.99" : "1.2345");
            query.setBigDecimal(1, factor);
            ResultSet row = query.executeQuery();
            row.next();
            expect(row.getObject(1) + " " + row.getObject(2), price.multiply(factor) + " " + price);
        }
    }

    /** From the fifth run on, the driver uses a named statement and binary formats. */
    static void prepared(Connection db) throws SQLException {
        db.createStatement().execute("CREATE TABLE typed (i INTEGER, b BOOLEAN, s SMALLINT, l BIGINT, r REAL, "
            + "d DOUBLE PRECISION, n DECIMAL(12,3), t TEXT, day DATE, at TIMESTAMP, instant TIMESTAMPTZ)");
        PreparedStatement insert = db.prepareStatement("INSERT INTO typed VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?)");
        PreparedStatement select = db.prepareStatement("SELECT * FROM typed WHERE i = ? AND day = ?");
        for (int i = 0; i < 8; i++) {
            Object[] row = {i, true, (short) -2, 1L << 40, 0.1f, -1e100, new BigDecimal("-10203.040"), "né'e",
                LocalDate.of(2026, 2, 28), LocalDateTime.of(1969, 12, 31, 23, 59, 59, 1000),
                OffsetDateTime.of(2026, 1, 1, 0, 0, 0, 0, ZoneOffset.UTC)};
            for (int column = 0; column < row.length; column++) insert.setObject(column + 1, row[column]);
            expect(insert.executeUpdate(), "1");
            select.setInt(1, i);
            select.setDate(2, java.sql.Date.valueOf("2026-02-28"));
            ResultSet found = select.executeQuery();
            expect(found.next(), "true");
            for (int column = 0; column < row.length; column++) {
                expect(found.getObject(column + 1, row[column].getClass()), row[column].toString());
            }
        }
    }

    static void batchesAndPieces(Connection db) throws Exception {
        db.createStatement().execute("CREATE TABLE numbers (n INTEGER, word VARCHAR)");
        db.setAutoCommit(false);
        PreparedStatement insert = db.prepareStatement("INSERT INTO numbers VALUES (?, ?)");
        for (int n = 0; n < 300; n++) {
            insert.setInt(1, n);
            insert.setString(2, n % 2 == 0 ? null : "odd");
            insert.addBatch();
        }
        insert.executeBatch();
        db.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY numbers FROM STDIN", new StringReader("300\tlast\n"));
        db.commit();

        Statement select = db.createStatement();
        select.setFetchSize(7);
        ResultSet numbers = select.executeQuery("SELECT n FROM numbers ORDER BY n");
        for (int n = 0; n <= 300; n++) expect(numbers.next() ? numbers.getInt(1) : -1, "" + n);
        expect(numbers.next(), "false");
    }

    /** The driver sends its machine's zone at login, which is Tokyo's. It writes an offset in POSIX's form. */
    static void timeZone(Connection db) throws SQLException {
        db.createStatement().execute("CREATE TABLE sailed (at TIMESTAMPTZ)");
        PreparedStatement insert = db.prepareStatement("INSERT INTO sailed VALUES (?)");
        insert.setTimestamp(1, Timestamp.valueOf("2026-03-01 01:00:00"));
        insert.executeUpdate();
        PreparedStatement select =
            db.prepareStatement("SELECT at, at::date AS day, at::text AS shown FROM sailed WHERE at >= ?");
        for (int i = 0; i < 8; i++) {
            select.setObject(1, LocalDate.of(2026, 3, 1));
            ResultSet found = select.executeQuery();
            expect(found.next(), "true");
            expect(found.getTimestamp("at") + ", " + found.getDate("day") + ", " + found.getString("shown"),
                "2026-03-01 01:00:00.0, 2026-03-01, 2026-03-01 01:00:00+09");
        }
        TimeZone.setDefault(TimeZone.getTimeZone("GMT+02:00"));
        try (Connection east = DriverManager.getConnection(System.getenv("JDBC_URL"))) {
            expect(rows(east.createStatement().executeQuery("SELECT at::text FROM sailed"), "at"), "[2026-02-28 18:00:00+02]");
        }
    }

    static void timeout(Connection db) throws SQLException {
        Statement slow = db.createStatement();
        slow.setQueryTimeout(1);
        try {
            slow.execute("SELECT max(n % 7) FROM generate_series(1, 1000000000000) AS g(n)");
            throw new AssertionError("it ended");
        } catch (SQLException error) {
            expect(error.getSQLState(), "57014");
        }
        expect(rows(slow.executeQuery("SELECT 1 AS one"), "one"), "[1]");
    }

    /** The driver rolls a failed statement back by itself, and takes COMMIT's tag ROLLBACK for a success. */
    static void autosave(Connection db) throws SQLException {
        Statement statement = db.createStatement();
        statement.execute("CREATE TABLE saved (k INT PRIMARY KEY, p TEXT) WITH (buckets = 4)");
        db.unwrap(PGConnection.class).setAutosave(org.postgresql.jdbc.AutoSave.ALWAYS);
        db.setAutoCommit(false);
        statement.execute("INSERT INTO saved SELECT n, md5(n::text) FROM generate_series(1, 50000) g(n)");
        try {
            statement.execute("INSERT INTO saved VALUES (1)");
            throw new AssertionError("it was inserted");
        } catch (SQLException error) {
            expect(error.getSQLState(), "23505");
        }
        db.commit();
        expect(rows(statement.executeQuery("SELECT count(*) AS n FROM saved"), "n"), "[50000]");
    }

    static List<String> rows(ResultSet result, String... columns) throws SQLException {
        List<String> rows = new ArrayList<>();
        while (result.next()) {
            StringJoiner row = new StringJoiner(" ");
            for (String column : columns) row.add(result.getString(column));
            rows.add(row.toString());
        }
        return rows;
    }

    static void expect(Object found, String expected) {
        if (!String.valueOf(found).equals(expected)) throw new AssertionError(found + " is not " + expected);
    }
}
