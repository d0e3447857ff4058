# Judging each row of a file alone

**The problem.** Release 0.4.0 let the rest of a file clear a row such as `0,1,2,100`
([doubtful-payment-files.md](doubtful-payment-files.md)). References that rose, or counted on by one, were taken for invoice numbers.
But a file sorted by amount rises too: `2,100` to `2,500` paid 10 for 11,500, and `19,98` beside `49,99` paid 68 for 6,997. A list of
nine currencies missed `SEK`. A list of harmless words passed `first payment` and `payee account`, since each word was on it. Opening
balances had a second, weaker reader, which founded `KEY,250,000` with 250.

| Option | Cost | |
|---|---|---|
| Better evidence from other rows | Every such rule has a file that fools it, and the failure is silent | No |
| Demand `--expect-total` for every file | Breaks every script, and most files have no doubtful row | No |
| Refuse a row that has two readings, whatever its neighbours hold | Files whose references are unquoted numbers of up to three digits need quotation marks or the total | Chosen |

Any text after the digits counts as a possible unit, so there is no list of currencies. A column describes only if the last word of its
name is a kind of text, such as `name` or `note`. One reader now serves both kinds of file.

Of 203 variants of three payment files and one accounts file, as spreadsheets and people save them, none was misread. The 69 that were
refused got a message with the cause. One more, an accounts file with only a header, added a member without accounts, and is now refused.

**What no reader can see.** A file cut at a line break looks whole, and only `--expect-total` catches it. One cut inside its last number
[is now refused](../bugs/a-file-cut-in-its-last-number.md).

## Longer numbers

`0,1,12,3456` paid 12 in every file. Alone, that row cannot be told from `0,1,250,4711`, a payment with an invoice number.

| Option | Cost | |
|---|---|---|
| Up to four digits are a doubt | It refuses invoices 1000 to 9999, and still pays 33 for `33,333333` | No |
| Count cells: any number is a doubt unless every row has exactly the header's cells | A file of the one row `0,1,12,3456` pays 12. It is, byte for byte, an ordinary file. | Chosen |
| Any number after the amount is a doubt | A comma file whose references are bare invoice numbers needs the total, quotation marks or semicolons. Spreadsheets do not quote those. | Tried, and removed: it refused most true files |

**Wrong guesses.** We reasoned that long decimals come only from programs, which write every cell. And we listed the notations that we knew, so
`1,234'567` paid 1, and so did `1,234€50` and `1,234-50`. The rule now names what is *not* a number: an ordinal, a date, or an id whose digits go on past a letter,
a dash or a slash further than cents or an exponent would. Digits that go on past a dash or a slash, as in `123-45`, are references again, as in 0.5.0. A test crosses the notations with 9 units and 4 kinds of neighbouring row.

The same reading found two more cuts that passed. An amount with two commas, in a column before the accounts, moved them by two places where
the rule looked for one. And results were never judged, since a cut spoils their status, which is so only while the status stands after the amount.
