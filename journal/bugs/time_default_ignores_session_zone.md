# A default from the clock ignored the session's time zone

**Found by** an independent test of the clients and connectors, run by a model.

**How it showed.** In Tokyo, `TIMESTAMP DEFAULT CURRENT_TIMESTAMP` stored a time nine hours back, so a cleanup deleted fresh rows. `DATE DEFAULT
CURRENT_DATE` had the same fault.

**Cause.** The translator left defaults to SQLite, which works in UTC.

**Fix.** Outside UTC, a translated write gives those two defaults itself. Columns of 0.1.0 keep UTC, which their rows already have.

**Test.** `exact::a_default_from_the_clock_…`, in the PostgreSQL suite.
