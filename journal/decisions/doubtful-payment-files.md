# Payment files that can be read in two ways

> Superseded in part by [Judging each row of a file alone](judging-each-row-alone.md).

**The problem.** Valid CSV paid the wrong thing. Two ditto marks make one quoted cell of the line between them. Under
`from,to,amount,reference`, `7,1,10,50` is ten with the reference 50, or 10,50. A `currency` column was ignored. But refusing an
ordinary file is a fault too, and references are often invoice numbers.

| Doubt | Too strict | Too lax | Chosen |
|---|---|---|---|
| Quotation marks | No cell over several lines: addresses have them | Strict RFC 4180: ditto marks are valid there | A cell over several lines must be quoted properly, and must not hold three numbers between delimiters, which any hidden payment leaves in it |
| A cut amount | No short number as a reference | Only `000` | A row is in doubt if its two cells read as one number. The file can clear it: references that count upwards, or like numbers in rows that are not in doubt. So can quotes, or the expected total. |
| A cut file | Always demand a last line break: many editors write none | Only an open quotation | A last row without a line break that is shorter than another row |
| Other columns | Refuse all: `note` works today | A list of dangerous names: it misses `Währung` and `refrence` | A list of words that only describe |

A test tries every arrangement of six kinds of note over four lines, in each column and with each delimiter: all 15,552 files pay
every line or are refused. Of 103 variants of two sample files, as spreadsheets and people save them, none was misread. The 34 that
were refused were empty, were fenced as Markdown, had a row of units, or had a number not written in plain digits.

**What no reader can see.** `250,500` among sure three-digit invoice numbers is paid as 250. A file cut inside the last amount of
`from,to,amount`, or at a line break, looks whole. `--expect-total` catches these. In the other direction, a short file whose
references are unordered numbers of one or two digits is refused until they are quoted or the total is given.
