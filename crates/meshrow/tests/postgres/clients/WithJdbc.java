import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.util.StringJoiner;

/** Prints what pgJDBC reads from the server at the given URL, so that two servers can be compared. */
public final class WithJdbc {
    private WithJdbc() {}

    private static void print(String title, ResultSet rows) throws SQLException {
        try (rows) {
            System.out.println(title);
            while (rows.next()) {
                StringJoiner line = new StringJoiner("|", "  ", "");
                for (int at = 1; at <= rows.getMetaData().getColumnCount(); at++) {
                    String label = rows.getMetaData().getColumnLabel(at);
                    // The node keeps no statistics.
                    if (!label.equalsIgnoreCase("cardinality") && !label.equalsIgnoreCase("pages")) {
                        line.add(label + "=" + rows.getObject(at));
                    }
                }
                System.out.println(line);
            }
        }
    }

    public static void main(String[] args) throws SQLException {
        try (Connection server = DriverManager.getConnection(args[0])) {
            server.createStatement().execute("""
                CREATE TABLE apps (
                    region varchar(9), id int, config jsonb, raw json, tags text[], token uuid,
                    address inet, ok boolean NOT NULL DEFAULT true, weight float8, day date,
                    PRIMARY KEY (id, region));
                CREATE INDEX apps_by_day ON apps (day DESC, ok)""");
            String insert = "INSERT INTO apps (region, id, config, raw, tags, token, address)"
                + " VALUES ('ams', 1, ?, '[1]', ?, '95988287-2436-4587-8564-51e415501559', '10.0.0.1')";
            try (PreparedStatement write = server.prepareStatement(insert)) {
                write.setObject(1, "{\"port\": 80}", Types.OTHER);
                write.setArray(2, server.createArrayOf("text", new String[] {"a", "b c"}));
                write.executeUpdate();
            }
            print("rows", server.createStatement().executeQuery("SELECT * FROM apps"));

            DatabaseMetaData schema = server.getMetaData();
            print("tables", schema.getTables(null, "public", "%", new String[] {"TABLE"}));
            print("columns", schema.getColumns(null, "public", "apps", "%"));
            print("key", schema.getPrimaryKeys(null, "public", "apps"));
            print("identifier", schema.getBestRowIdentifier(null, "public", "apps", 0, false));
            print("indexes", schema.getIndexInfo(null, "public", "apps", false, true));
            print("imported", schema.getImportedKeys(null, "public", "apps"));
            print("exported", schema.getExportedKeys(null, "public", "apps"));
        }
    }
}
