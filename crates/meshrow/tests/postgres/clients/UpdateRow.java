import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;

/** Updates a row through a result set. Prints the state of any error, and then what the row holds. */
public final class UpdateRow {
    private UpdateRow() {}

    public static void main(String[] args) throws SQLException {
        try (Connection server = DriverManager.getConnection(args[0])) {
            server.createStatement().execute("CREATE TABLE t (id int PRIMARY KEY, v text)");
            server.createStatement().execute("INSERT INTO t VALUES (1, 'old')");
            ResultSet rows = server.createStatement(ResultSet.TYPE_FORWARD_ONLY, ResultSet.CONCUR_UPDATABLE)
                .executeQuery("SELECT id, v FROM t");
            rows.next();
            rows.updateString("v", "new");
            try {
                rows.updateRow();
            } catch (SQLException error) {
                System.out.print(error.getSQLState() + " ");
            }
            rows = server.createStatement().executeQuery("SELECT v FROM t");
            rows.next();
            System.out.print(rows.getString(1));
        }
    }
}
