"""Helpers of the core tester's scripts."""
import errno
from concurrent.futures import ProcessPoolExecutor


def start_fault_runner(simulation):
    """Return run_sim in a process that is forked now. A later child would flush the open files, by closing its copies of their descriptors."""
    pool = ProcessPoolExecutor(1)
    pool.submit(int).result()
    return lambda *arguments: pool.submit(simulation.run_sim, *arguments).result()


def get_outcome(function, *arguments):
    """Return the result of function, or the name of its errno."""
    try:
        return function(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno]
