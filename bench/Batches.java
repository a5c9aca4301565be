import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.math.BigDecimal;
import java.sql.DriverManager;
import java.util.List;

/** The JDBC half of batches.py. It takes a statement and a batch's size, and reads a line of parameters for each run. */
public class Batches {
    public static void main(String[] arguments) throws Exception {
        List<String> runs = new BufferedReader(new InputStreamReader(System.in)).lines().toList();
        int size = Integer.parseInt(arguments[1]);
        try (var db = DriverManager.getConnection(System.getenv("JDBC_URL"));
                var statement = db.prepareStatement(arguments[0])) {
            db.setAutoCommit(false);
            long began = System.nanoTime(), rows = 0;
            for (int first = 0; first < runs.size(); first += size) {
                for (String run : runs.subList(first, Math.min(first + size, runs.size()))) {
                    int number = 1;
                    for (String value : run.split(" ")) {
                        statement.setObject(number++, parsed(value));
                    }
                    statement.addBatch();
                }
                for (int count : statement.executeBatch()) {
                    rows += count;
                }
                db.commit();
            }
            System.out.println((System.nanoTime() - began) / 1e9 + " " + rows);
        }
    }

    static Object parsed(String value) {
        if (!Character.isDigit(value.charAt(0))) {
            return value;
        }
        return value.contains(".") ? new BigDecimal(value) : Long.valueOf(value);
    }
}
